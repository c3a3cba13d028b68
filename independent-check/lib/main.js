// Exit status: 0 if every promise held, 1 if not, 3 if the run did not complete.
import { mkdirSync, mkdtempSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { parseArgs } from "node:util";
import { Clients } from "./clients.js";
import { Cluster } from "./cluster.js";
import { groupBy } from "./history.js";
import { checkRecord } from "./promises.js";
import { readRecord, writeRecord } from "./record.js";

const MAX_PRINTED_VIOLATIONS = 3;

/**
 * @param {string} directory
 * @param {number} basePort
 */
async function recordRun(directory, basePort) {
  console.error(`output: ${directory}`);
  const cluster = new Cluster(directory, basePort);
  await cluster.start();
  const clients = new Clients(cluster.gateways);
  try {
    await cluster.runFaults();
  } finally {
    await clients.stop();
    const { requests, updates } = clients;
    writeRecord(directory, { requests, updates, faults: cluster.faults }, cluster.addresses);
  }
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
function printVerdicts(directory) {
  const record = readRecord(directory);
  printCounts(
    "requests",
    record.requests.map(({ outcome }) => `${outcome}`),
  );
  const transitions = record.events.filter(({ type }) => type !== "handle");
  printCounts(
    "actors",
    transitions.map(({ type, detail }) => (detail ? `${type}:${detail}` : type)),
  );
  const results = checkRecord(record);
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
    await recordRun(directory, Number(values["base-port"]));
  }
  process.exit(printVerdicts(directory) ? 0 : 1);
} catch (error) {
  console.error(`independent-check: ${error}`);
  process.exit(3);
}
