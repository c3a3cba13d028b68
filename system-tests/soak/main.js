// Runs WebSocket players against real nodes through a list of steps. See README.md.
import { appendFileSync, mkdirSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { buildApps } from "./apps.js";
import { Cluster } from "./cluster.js";
import { Faults } from "./faults.js";
import { Load } from "./load.js";
import { healNetwork } from "./network.js";
import { parseOptions } from "./options.js";
import { RunChecker } from "./run-checker.js";
import { parseSteps } from "./steps.js";

const RECOVERY_TIMEOUT_MILLIS = 30_000;

const options = parseOptions();
mkdirSync(dirname(options.output), { recursive: true });
mkdirSync(options.output); // Refuses the directory of an earlier run.
for (const signal of ["SIGINT", "SIGTERM"]) {
  process.on(signal, () => process.exit(3));
}

const checker = new RunChecker(writeLog);
const cluster = new Cluster(options, writeLog);
const faults = new Faults(options, cluster, checker, writeLog);
const steps = parseSteps(options.steps, faults);
const load = new Load();

function writeLog(text) {
  const line = `${new Date().toISOString().slice(11, 21)} ${text}`;
  console.log(line);
  appendFileSync(join(options.output, "report.log"), `${line}\n`);
}

/** Judges and accepts the losses that a call reveals, and resolves to whether there were any. */
async function acceptAnnouncedLosses() {
  const { lostActors } = await load.sendCommand("probe");
  if (lostActors.length === 0) {
    return false;
  }
  writeLog(`  announced losses: count=${lostActors.length}`);
  checker.checkAnnouncedLosses(lostActors);
  await cluster.runCommand("cluster lost");
  await faults.runCheckedCommand("cluster lost --accept --all");
  await sleep(2000);
  await load.sendCommand("probe");
  return true;
}

/** Waits until every player gets ticks, and resolves to whether a loss was announced. */
async function waitForTicks() {
  let hasAnnouncedLoss = false;
  for (let deadline = Date.now() + RECOVERY_TIMEOUT_MILLIS; ; await sleep(1000)) {
    const { stalledActors, lostActors } = await load.sendCommand("statistics");
    const isOverdue = Date.now() > deadline;
    if (stalledActors.length === 0 && (hasAnnouncedLoss || lostActors.length === 0)) {
      break;
    }
    if (!hasAnnouncedLoss && (lostActors.length > 0 || isOverdue)) {
      // A match without inputs is probed only after 10 s without a tick.
      await sleep(isOverdue ? 0 : 10_000);
      const probeTime = Date.now();
      hasAnnouncedLoss = await acceptAnnouncedLosses();
      if (hasAnnouncedLoss) {
        deadline = probeTime + RECOVERY_TIMEOUT_MILLIS;
        continue;
      }
    }
    if (isOverdue) {
      checker.checkStalledMatches(stalledActors);
      break;
    }
  }
  if (hasAnnouncedLoss) {
    await sleep(3000);
    await load.sendCommand("reset");
  }
  return hasAnnouncedLoss;
}

async function formatMetric(name) {
  const values = await Promise.all(cluster.nodes.map((node) => cluster.getMetric(node, name)));
  return `${name}=${values.join("/")}`;
}

async function finishStep(hasAnnouncedLoss) {
  const { counts, samples, longestGap, playerGapMillis, loopDelayMillis } = load.takeStepSummary();
  writeLog(`  ${JSON.stringify(counts)}`);
  writeLog(
    `  match_gap_ms=${longestGap.millis} (${longestGap.actor}) player_gap_ms=${playerGapMillis}` +
      ` client_loop_delay_ms=${loopDelayMillis}`,
  );
  const metrics = await Promise.all(["actors", "uncopied_actors", "generation"].map(formatMetric));
  writeLog(`  ${metrics.join(" ")}`);
  for (const [key, sample] of Object.entries(samples)) {
    writeLog(`    ${key}: ${sample.slice(0, 200)}`);
  }
  checker.checkStepEnd({
    maxGapMillis: longestGap.millis,
    unknownCount: counts.unknown ?? 0,
    hasAnnouncedLoss,
    unexpectedExits: cluster.unexpectedExits.splice(0),
  });
}

async function sampleLiveHeaps() {
  for (const node of cluster.longLivedNodes) {
    const byteCount = await cluster.measureLiveHeap(node);
    writeLog(`  node=${node.index} live_heap_mb=${(byteCount / 1e6).toFixed(1)}`);
    checker.recordLiveHeap(node.process.pid, byteCount);
  }
}

function beginStep(step) {
  checker.step = step;
  writeLog(`STEP ${step.name}`);
}

async function runSteps() {
  buildApps(join(options.output, "apps"));
  await cluster.start();
  await faults.runCheckedCommand("cluster init");
  await cluster.waitUntilHealthy("ready");
  const urls = cluster.nodes.map((node) => node.url);
  await load.start(options, urls, (violation) => checker.report(violation));
  for (const step of Array(options.rounds).fill(steps).flat()) {
    beginStep(step);
    await step.run();
    healNetwork();
    await cluster.startStoppedNodes();
    await sleep(3000);
    await finishStep(await waitForTicks());
    await sampleLiveHeaps();
  }
  checker.checkLiveHeaps();
}

writeLog(`soak/run ${process.argv.slice(2).join(" ")}`);
try {
  await runSteps();
} catch (error) {
  checker.report({ rule: "harness-error", message: error.stack });
  await cluster.runCommand("cluster status");
}
beginStep({ name: "finish", mayLoseState: false });
checker.checkAnnouncedLosses((await load.sendCommand("finish")).lostActors);
await finishStep(false);

const { violations, countsByRule } = checker;
const result = { options, totals: load.totals, violations };
writeFileSync(join(options.output, "result.json"), JSON.stringify(result, null, 1));
writeLog(`totals=${JSON.stringify(load.totals)} output=${options.output}`);
writeLog(violations.length > 0 ? `FAILED ${JSON.stringify(countsByRule)}` : "PASSED");
process.exit(violations.length > 0 ? 1 : 0);
