// Each rule of RunChecker fails on a step that breaks it, and no rule on a correct step.
import assert from "node:assert/strict";
import { test } from "node:test";
import { RunChecker } from "./run-checker.js";

const STEP_END = {
  maxGapMillis: 15_000,
  unknownCount: 0,
  hasAnnouncedLoss: false,
  unexpectedExits: [],
};

function checkHeapSamples(checker, samples) {
  samples.forEach((byteCount) => checker.recordLiveHeap(1, byteCount));
  checker.checkLiveHeaps();
}

const VIOLATIONS = {
  "heap-grows": (checker) => checkHeapSamples(checker, [92, 96, 100, 104, 108, 112, 116, 120, 124]),
  "too-few-heap-samples": (checker) => checkHeapSamples(checker, [100, 100, 100]),
  "command-failed": (checker) => checker.checkCommand("cluster restart", 3),
  "graceful-stop-failed": (checker) => checker.checkGracefulStop([0, 3]),
  "state-lost": (checker) => checker.checkAnnouncedLosses(["match/0"]),
  "no-ticks-30s-after-step": (checker) => checker.checkStalledMatches(["match/0"]),
  "unreachable-over-15s": (checker) => checker.checkStepEnd({ ...STEP_END, maxGapMillis: 15_001 }),
  "unknown-outcomes": (checker) => checker.checkStepEnd({ ...STEP_END, unknownCount: 1 }),
  "unexpected-exit": (checker) =>
    checker.checkStepEnd({ ...STEP_END, unexpectedExits: [{ node: 0, status: 3 }] }),
};

function findBrokenRules(step, recordStep) {
  const checker = new RunChecker(() => {});
  checker.step = step;
  recordStep(checker);
  return checker.violations.map(({ rule }) => rule);
}

for (const [rule, recordStep] of Object.entries(VIOLATIONS)) {
  test(`reports ${rule}`, () => {
    assert.deepEqual(findBrokenRules({ name: "set-max-pause:1s" }, recordStep), [rule]);
  });
}

test("accepts a correct step", () => {
  const rules = findBrokenRules({ name: "set-max-pause:1s" }, (checker) => {
    checker.checkCommand("cluster restart", 0);
    checker.checkGracefulStop([0, 0]);
    checker.checkAnnouncedLosses([]);
    checker.checkStalledMatches([]);
    checker.checkStepEnd(STEP_END);
    checkHeapSamples(checker, [50, 70, 90, 100, 95, 105, 100, 140, 102]);
  });
  assert.deepEqual(rules, []);
});

test("accepts an announced loss and its unknown outcomes after more than one failure", () => {
  const rules = findBrokenRules({ name: "power-cut", mayLoseState: true }, (checker) => {
    checker.checkAnnouncedLosses(["match/0"]);
    checker.checkStepEnd({ ...STEP_END, unknownCount: 1, hasAnnouncedLoss: true });
  });
  assert.deepEqual(rules, []);
});
