// Exit status: 0 if every promise held, 1 if not, 3 if the run did not complete.
import { spawnSync } from "node:child_process";
import { existsSync, mkdirSync, mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { parseArgs } from "node:util";
import { DURABILITY_CHECKS } from "./durability/checks.js";
import { DurabilityRun } from "./durability/run.js";
import { UpgradeRun } from "./durability/upgrade.js";
import { groupBy } from "./history.js";
import { PREVIOUS_RELEASE } from "./processes.js";
import { readRecord } from "./record.js";
import { recordSchedule } from "./run.js";
import { SCHEDULES } from "./schedules.js";
import { applyChecks, checkRecord } from "./verdicts.js";

const MAX_PRINTED_VIOLATIONS = 3;
const UPGRADE_NAMES = ["upgrade", "upgrade-sqlite"];
const DURABILITY_NAMES = ["durability", "durability-old-wire"];
const SCHEDULE_NAMES = [...Object.keys(SCHEDULES), ...DURABILITY_NAMES, ...UPGRADE_NAMES];
const DURABILITY_FILE = "durability-v1.json";

/**
 * @param {string} directory
 * @param {DurabilityRun | UpgradeRun} run
 */
async function recordPhases(directory, run) {
  try {
    await run.runPhases();
  } finally {
    writeFileSync(join(directory, DURABILITY_FILE), JSON.stringify(run.getRecord()));
  }
}

/**
 * @param {string} directory
 * @param {number} basePort
 * @param {string} scheduleName
 */
async function recordRun(directory, basePort, scheduleName) {
  console.error(`output: ${directory}`);
  if (DURABILITY_NAMES.includes(scheduleName)) {
    const startsWithOldWire = scheduleName === "durability-old-wire";
    return recordPhases(directory, new DurabilityRun(directory, basePort, startsWithOldWire));
  }
  if (UPGRADE_NAMES.includes(scheduleName)) {
    if (!existsSync(PREVIOUS_RELEASE)) {
      throw new Error(`schedule=${scheduleName} needs KINETRA_PREVIOUS_PACKAGE, a .tar.gz file`);
    }
    const usesSqlite = scheduleName === "upgrade-sqlite";
    return recordPhases(directory, new UpgradeRun(directory, basePort, usesSqlite));
  }
  const schedule = SCHEDULES[scheduleName];
  if (!schedule) {
    throw new Error(`schedule=${scheduleName} is unknown; expected one of ${SCHEDULE_NAMES}`);
  }
  await recordSchedule(directory, basePort, schedule);
}

/**
 * Runs each schedule in a process of its own, and returns the highest exit status.
 *
 * @param {string} directory
 * @param {string} basePort
 */
function runAllSchedules(directory, basePort) {
  const exitStatuses = SCHEDULE_NAMES.map((name) => {
    console.log(`schedule: ${name}`);
    const options = [
      "--schedule",
      name,
      "--base-port",
      basePort,
      "--output",
      join(directory, name),
    ];
    const { status } = spawnSync(process.execPath, [...process.argv.slice(1, 2), ...options], {
      stdio: "inherit",
    });
    return status === 0 || status === 1 ? status : 3;
  });
  return Math.max(...exitStatuses);
}

/**
 * @param {string} title
 * @param {string[]} labels
 */
function printCounts(title, labels) {
  const counts = [...groupBy(labels, String)].map(([label, group]) => `${label}=${group.length}`);
  console.log(`${title}: ${counts.sort().join(" ")}`);
}

/** @param {string} directory */
function checkDirectory(directory) {
  if (existsSync(join(directory, DURABILITY_FILE))) {
    /** @type {import("./durability/checks.js").DurabilityRecord} */
    const record = JSON.parse(readFileSync(join(directory, DURABILITY_FILE), "utf8"));
    printCounts(
      "appends",
      record.appends.map(({ outcome, reason }) => reason ?? outcome),
    );
    return applyChecks(record, DURABILITY_CHECKS);
  }
  const record = readRecord(directory);
  printCounts(
    "requests",
    record.requests.map(({ outcome }) => `${outcome}`),
  );
  if (record.segments?.length) {
    const counts = record.segments.map(({ first, last }) => last.sequence - first.sequence + 1);
    console.log(`stream messages: ${counts.reduce((sum, count) => sum + count)}`);
  }
  if (record.delivery) {
    printCounts(
      "couriers",
      record.delivery.events.map(({ type, detail }) =>
        type === "stop" || type === "drop" ? `${type}:${detail.split(" ")[0]}` : type,
      ),
    );
  }
  for (const { overload } of record.faults.filter(({ kind }) => kind === "overload")) {
    console.log(`overload: ${JSON.stringify(overload)}`);
  }
  const transitions = record.events.filter(({ type }) => type !== "handle");
  printCounts(
    "actors",
    transitions.map(({ type, detail }) => (detail ? `${type}:${detail}` : type)),
  );
  return checkRecord(record);
}

/** @param {string} directory */
function printVerdicts(directory) {
  const results = checkDirectory(directory);
  for (const { name, verdict, observationCount, violations } of results) {
    console.log(
      `${name.padEnd(20)} ${verdict.padEnd(8)} observations=${observationCount} violations=${violations.length}`,
    );
    violations
      .slice(0, MAX_PRINTED_VIOLATIONS)
      .forEach((evidence) => console.log(`  ${JSON.stringify(evidence)}`));
  }
  return results.every(({ verdict }) => verdict === "held");
}

// The exit handler of Cluster ends the nodes, but a default signal handler would skip it.
process.on("SIGINT", () => process.exit(3)).on("SIGTERM", () => process.exit(3));
try {
  const { values } = parseArgs({
    options: {
      "base-port": { type: "string", default: "30000" },
      schedule: { type: "string" },
      output: { type: "string" },
      check: { type: "string" },
    },
  });
  const directory = resolve(
    values.check ?? values.output ?? mkdtempSync(join(tmpdir(), "kinetra-independent-")),
  );
  if (!values.check) {
    if (values.output) {
      mkdirSync(directory); // Fails if it exists: the logs of two runs must not mix.
    }
    if (values.schedule === undefined) {
      process.exit(runAllSchedules(directory, values["base-port"]));
    }
    await recordRun(directory, Number(values["base-port"]), values.schedule);
  }
  process.exit(printVerdicts(directory) ? 0 : 1);
} catch (error) {
  console.error(`independent-check: ${error}`);
  process.exit(3);
}
