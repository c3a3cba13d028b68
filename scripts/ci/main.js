// Runs every check and test of the working directory; docs/internals/development.md describes how.
import { spawnSync } from "node:child_process";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { readAffinity } from "./cores.js";
import { describeMissingTests, listPackages, listTestSources, readReports } from "./discovery.js";
import { ISOLATE, Runner } from "./runner.js";
import { getSimpleName, planShards } from "./shards.js";
import { formatResult, summarizeRun } from "./summary.js";

/** @import { Part } from "./runner.js" */
/** @import { Shard } from "./shards.js" */

const OUTPUT_DIRECTORY = "target/ci";
const MAVEN = "mvn --batch-mode --no-transfer-progress -Pbenchmarks,checks";
const BUILD_PRIORITY = Number.MAX_SAFE_INTEGER;
const SEARCH_SEEDS_PER_CORE = 5;
/** Their tests run in virtual time. Any other module is assumed to bind ports. */
const MODULES_WITHOUT_PORTS = ["kinetra-core", "kinetra-sim", "kinetra-testkit"];
/** @type {Record<string, number>} */
const PACKAGE_CORE_COUNTS = {
  "system-tests": 6,
  "independent-check": 6,
  "clients/conformance": 6,
  "clients/csharp": 2,
  "clients/cpp": 2,
};

/** @type {Record<string, number>} seconds by test class or part */
const durations = JSON.parse(readFileSync(new URL("durations.json", import.meta.url), "utf8"));
const machine = { ...readAffinity(), canIsolate: spawnSync(ISOLATE, ["true"]).status === 0 };
const runner = new Runner(machine, OUTPUT_DIRECTORY, (result) => console.log(formatResult(result)));

/** @param {Omit<Part, "estimatedSeconds">} part */
function runMeasuredPart(part) {
  return runner.runPart({ ...part, estimatedSeconds: durations[part.name] ?? 0 });
}

/** @param {string} directory */
function runPackageScripts(directory) {
  const { scripts = {} } = JSON.parse(readFileSync(`${directory}/package.json`, "utf8"));
  return ["lint", "test"]
    .filter((script) => script in scripts)
    .map((script) =>
      runMeasuredPart({
        name: `${directory} npm ${script}`,
        command: `npm --prefix '${directory}' run ${script}`,
        coreCount: script === "test" ? (PACKAGE_CORE_COUNTS[directory] ?? 4) : 2,
        bindsPorts: script === "test",
      }),
    );
}

/**
 * @param {Shard} shard
 * @param {number} shardIndex
 */
function runShard({ module, classNames, coreCount, seconds }, shardIndex) {
  const otherCount = classNames.length - 1;
  return runner.runPart({
    name: `${module} ${getSimpleName(classNames[0] ?? "")}${otherCount ? ` +${otherCount}` : ""}`,
    command: [
      `${MAVEN} --offline --projects '${module}' --also-make`,
      // Maven resolves the other modules only after a compile phase, which must write nothing here.
      "-Dmaven.main.skip -Dmaven.resources.skip compile surefire:test",
      `-DtempDir=surefire-${shardIndex} -Djava.io.tmpdir="$TMPDIR" -Djqwik.database="$TMPDIR/jqwik"`,
      // Concurrent tests would run several clusters on the cores that are meant for one.
      "-Djunit.jupiter.execution.parallel.enabled=false",
      // SearchTest would otherwise derive its seed count from the shard's cores.
      `-Dsearch.lastSeed=${SEARCH_SEEDS_PER_CORE * machine.cores.length}`,
      `-Dsurefire.failIfNoSpecifiedTests=false -Dtest=${classNames.join()}`,
    ].join(" "),
    coreCount,
    estimatedSeconds: seconds,
    bindsPorts: !MODULES_WITHOUT_PORTS.includes(module),
  });
}

function deleteReports() {
  readReports().forEach(({ file }) => rmSync(file));
}

/** Builds and checks all modules, runs their tests, and describes the tests that did not run. */
async function runJavaTests() {
  deleteReports();
  // The dry run lists the tests, and downloads Surefire's providers for the offline shards.
  const build = await runner.runPart({
    name: "build and static checks",
    command: `${MAVEN} --threads 4 --fail-at-end -Djunit.platform.execution.dryRun.enabled=true verify`,
    coreCount: 8,
    estimatedSeconds: BUILD_PRIORITY,
  });
  const discoveredClasses = readReports();
  deleteReports();
  await Promise.all(planShards(discoveredClasses, durations).map(runShard));
  const reports = readReports();
  return [
    ...describeMissingTests(discoveredClasses, reports),
    ...(build.passed ? describeMissingTests(listTestSources(), reports) : []),
  ];
}

function writeDurations() {
  const entries = [
    ...runner.results.filter(({ name }) => /npm|models/.test(name)),
    ...readReports().map(({ className, seconds }) => ({ name: className, seconds })),
  ].map(({ name, seconds }) => [name, Math.ceil(seconds)]);
  const text = JSON.stringify(Object.fromEntries(entries.sort()), null, 2);
  writeFileSync(`${OUTPUT_DIRECTORY}/durations.json`, `${text}\n`);
}

for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) {
  process.on(signal, () => process.exit(1));
}
process.on("exit", () => runner.killRunningParts());
rmSync(OUTPUT_DIRECTORY, { recursive: true, force: true });
mkdirSync(OUTPUT_DIRECTORY, { recursive: true });
console.log(`Testing on ${machine.cores.length} cores; logs are in ${OUTPUT_DIRECTORY}`);
if (!machine.canIsolate) {
  console.log("Cannot create namespaces, so the parts that bind ports run one at a time");
}

const models = runMeasuredPart({
  name: "models",
  command: "JOBS=$CORE_COUNT models/check",
  coreCount: 5,
});
// The JavaScript tests need the launcher's jars. Two Maven builds must not download concurrently.
await runner.runPart({
  name: "launcher",
  command: "./kinetra --help",
  coreCount: 16,
  estimatedSeconds: BUILD_PRIORITY,
});
const [missingTests] = await Promise.all([
  runJavaTests(),
  ...listPackages().flatMap(runPackageScripts),
  models,
]);

writeDurations();
const { text, failedCount } = summarizeRun(runner.results, readReports(), missingTests);
console.log(text);
process.exitCode = failedCount === 0 ? 0 : 1;
