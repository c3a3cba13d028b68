import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { CorePool, parseCpuList, readAffinity } from "../ci/cores.js";
import { describeMissingTests, listTestSources, readReports } from "../ci/discovery.js";
import { ISOLATE, Runner } from "../ci/runner.js";
import { planShards } from "../ci/shards.js";
import { summarizeRun } from "../ci/summary.js";

const directory = mkdtempSync(join(tmpdir(), "kinetra-ci-"));
process.env.TMPDIR = directory;
process.chdir(directory);
after(() => rmSync(directory, { recursive: true }));

const UNPINNED_MACHINE = { cores: [0, 1, 2, 3], canPin: false, canIsolate: false };
const PART_DEFAULTS = { coreCount: 1, estimatedSeconds: 0 };

/**
 * @param {string} file
 * @param {string} content
 */
function createFile(file, content) {
  mkdirSync(dirname(file), { recursive: true });
  writeFileSync(file, content);
}

test("parses a CPU list", () => {
  assert.deepEqual(parseCpuList(" 0-2,7,10-11\n"), [0, 1, 2, 7, 10, 11]);
});

test("grants disjoint cores by priority, and all cores to an oversized request", async () => {
  const pool = new CorePool([4, 5, 6]);
  /** @type {number[][]} */
  const grants = [];
  for (const [coreCount = 0, priority = 0] of [
    [8, 1],
    [1, 2],
    [2, 3],
  ]) {
    pool.acquireCores(coreCount, priority).then((cores) => grants.push(cores));
  }
  await setImmediate();
  pool.releaseCores([6]);
  await setImmediate();
  assert.deepEqual(grants, [[4, 5], [6]]);
  pool.releaseCores([4, 5]);
  await setImmediate();
  assert.deepEqual(grants[2], [4, 5, 6]);
});

test("assigns each class to one shard of its module, measured or not", () => {
  const testClasses = ["a:Slow", "a:Fast", "a:Fast", "a:New", "b:New"].map((name) => {
    const [module = "", className = ""] = name.split(":");
    return { module, className, testCount: 1 };
  });
  assert.deepEqual(
    planShards(testClasses, { Slow: 1000, Fast: 1 }).map((s) => `${s.module}:${s.classNames}`),
    ["a:Slow", "a:New,Fast", "b:New"],
  );
});

test("finds a class that did not run, and one that ran too few tests", () => {
  createFile("m/src/test/java/p/RunTest.java", "class RunTest {}");
  createFile("m/src/test/java/p/OmittedTest.java", "class OmittedTest {}");
  createFile("m/src/test/java/p/BaseTest.java", "abstract class BaseTest {}");
  createFile(
    "m/target/checks/surefire-reports/TEST-p.RunTest.xml",
    '<testsuite name="p.RunTest" time="1.5" tests="6" errors="1" skipped="1" failures="1">',
  );
  const reports = readReports();
  assert.deepEqual(
    reports.map(({ seconds, passed, failed }) => [seconds, passed, failed]),
    [[1.5, 3, 2]],
  );
  assert.deepEqual(describeMissingTests(listTestSources(), reports), [
    "p.OmittedTest in m ran 0 of at least 1 tests",
  ]);
  assert.deepEqual(
    describeMissingTests([{ module: "m", className: "p.RunTest", testCount: 7 }], reports),
    ["p.RunTest in m ran 6 of at least 7 tests"],
  );
  assert.equal(summarizeRun([], reports, ["p.OmittedTest"]).failedCount, 1);
});

test("continues after a failure and a timeout, and prints their logs", async () => {
  const runner = new Runner({ ...UNPINNED_MACHINE, cores: [0] }, directory, () => {});
  await Promise.all([
    runner.runPart({ ...PART_DEFAULTS, name: "failing", command: "echo $((6 * 7)) >&2; exit 3" }),
    runner.runPart({ ...PART_DEFAULTS, name: "hanging", command: "sleep 600", timeoutSeconds: 1 }),
    runner.runPart({ ...PART_DEFAULTS, name: "passing", command: "true" }),
  ]);
  const { text, failedCount } = summarizeRun(runner.results, [], []);
  assert.equal(failedCount, 2);
  assert.match(text, /^42$[^]*timeoutSeconds=1$[^]*\n1 passed, 2 failed$/m);
});

test("runs parts that bind ports one at a time without namespaces", async () => {
  const runner = new Runner(UNPINNED_MACHINE, directory, () => {});
  const command = "mkdir lock && sleep 0.2 && rmdir lock";
  const results = await Promise.all(
    ["a", "b"].map((name) => runner.runPart({ ...PART_DEFAULTS, name, command, bindsPorts: true })),
  );
  assert.ok(results.every(({ passed }) => passed));
});

const canIsolate = spawnSync(ISOLATE, ["true"]).status === 0;

test("pins a part and gives it a private /dev/shm", { skip: !canIsolate }, async () => {
  const runner = new Runner({ ...readAffinity(), canIsolate }, directory, () => {});
  const command = "touch /dev/shm/kinetra-ci-test && ls /dev/shm && taskset -cp $$";
  const result = await runner.runPart({ ...PART_DEFAULTS, name: "c", command, bindsPorts: true });
  assert.match(readFileSync(result.logFile, "utf8"), /\nkinetra-ci-test\n.*: \d+\n$/);
  assert.throws(() => readFileSync("/dev/shm/kinetra-ci-test"), { code: "ENOENT" });
});
