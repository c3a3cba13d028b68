import assert from "node:assert/strict";
import { test } from "node:test";
import { DURABILITY_CHECKS } from "../lib/durability/checks.js";
import { applyChecks } from "../lib/verdicts.js";

/** @param {number} id */
function createSave(id) {
  const value = { length: id, newFieldCount: id, isSaved: true };
  return { id, actor: "a", phase: 0, sentMs: 0, endedMs: 1, outcome: "ok", token: `${id}`, value };
}

function createFixture() {
  const last = createSave(2);
  const refused = { id: 3, actor: "a", phase: 0, sentMs: 0, endedMs: 1, outcome: "refused" };
  /** @type {import("../lib/durability/checks.js").Phase} */
  const phase = {
    name: "deploy",
    isPlanned: true,
    silentActors: [],
    drainStatuses: [0],
    stoppedActors: [],
    observations: [[true]],
  };
  const state = { ids: [1, 2], newFieldCount: 2 };
  const alarm = { firedCount: 1, firedMs: 10 };
  const reminder = { actor: "b", dueMs: 10, outcome: "ok", finalState: alarm, readMs: 20 };
  const record = {
    reminders: [reminder],
    appends: [createSave(1), last, refused],
    phases: [phase],
    finalStates: { a: state },
  };
  return { last, refused, phase, state, alarm, reminder, record };
}

/** @type {[string, string[], (fixture: ReturnType<typeof createFixture>) => unknown][]} */
const CASES = [
  ["a correct record", [], () => {}],
  ["a lost save", ["saves-kept"], ({ state }) => state.ids.pop()],
  ["reordered saves", ["saves-kept"], ({ state }) => state.ids.reverse()],
  ["a doubled append", ["nothing-invented"], ({ state }) => state.ids.push(2)],
  ["a refused append that was saved", ["nothing-invented"], ({ state }) => state.ids.push(3)],
  ["a field that a rollback reset", ["new-field-kept"], ({ state }) => (state.newFieldCount = 1)],
  ["a falling token", ["saved-tokens-rise"], ({ last }) => (last.token = "0")],
  ["a name that stays silent", ["names-return"], ({ phase }) => phase.silentActors.push("a")],
  ["a failed drain", ["deploys-lose-nothing"], ({ phase }) => phase.drainStatuses.push(3)],
  [
    "an unknown outcome in a deploy",
    ["deploys-lose-nothing"],
    ({ refused }) => (refused.outcome = "unknown"),
  ],
  ["a wrong exit status", ["operations-work"], ({ phase }) => phase.observations?.push([false])],
  ["a lost reminder", ["reminders-fire-once"], ({ alarm }) => (alarm.firedCount = 0)],
  ["a repeated reminder", ["reminders-fire-once"], ({ alarm }) => (alarm.firedCount = 2)],
  ["an early reminder", ["reminders-fire-once"], ({ alarm }) => (alarm.firedMs = 9)],
  ["a reminder that needs a message", ["reminders-fire-once"], ({ alarm }) => (alarm.firedMs = 21)],
  [
    "a refused reminder that fired",
    ["reminders-fire-once"],
    (f) => (f.reminder.outcome = "refused"),
  ],
  [
    "an actor that stays stopped",
    ["actors-restart"],
    ({ phase }) => phase.stoppedActors?.push("c"),
  ],
];

for (const [name, expectedChecks, change] of CASES) {
  test(`judges ${name}`, () => {
    const fixture = createFixture();
    change(fixture);
    const failed = applyChecks(fixture.record, DURABILITY_CHECKS).filter(
      ({ verdict }) => verdict !== "held",
    );
    assert.deepEqual(
      failed.map((result) => result.name),
      expectedChecks,
    );
  });
}
