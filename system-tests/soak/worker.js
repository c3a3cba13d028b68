// One load process. It paces the inputs of its matches, and answers each command with statistics.
import { setTimeout as sleep } from "node:timers/promises";
import { Match } from "./match.js";

const PHASE_COUNT = 4;
const MAX_CATCH_UP_PERIODS = 8;
const STALL_MILLIS = 2000;
const PROBE_AFTER_MILLIS = 10_000;
const OUTCOME_TIMEOUT_MILLIS = 30_000;

const options = JSON.parse(process.argv[2]);
const matches = [];
let counts = {};
let samples = {};
let maxLoopDelayMillis = 0;
let isSending = true;

function addCount(key, sample) {
  counts[key] = (counts[key] ?? 0) + 1;
  if (sample) {
    samples[key] = sample;
  }
}

/** The players send in PHASE_COUNT phases of each period. */
async function sendInputs() {
  const senders = matches
    .filter((match) => match.hasInputs)
    .flatMap((match) => match.players.map((player) => ({ match, player })));
  const periodMillis = 1000 / options.rate;
  let phase = 0;
  let dueTime = performance.now();
  while (isSending) {
    const now = performance.now();
    maxLoopDelayMillis = Math.max(maxLoopDelayMillis, now - dueTime);
    dueTime = Math.max(dueTime, now - MAX_CATCH_UP_PERIODS * periodMillis);
    for (; dueTime <= now; dueTime += periodMillis / PHASE_COUNT) {
      for (let index = phase++ % PHASE_COUNT; index < senders.length; index += PHASE_COUNT) {
        void senders[index].match.sendInput(senders[index].player);
      }
    }
    await sleep(Math.max(0, dueTime - performance.now()));
  }
}

function takeStatistics() {
  const now = Date.now();
  const findActors = (predicate) => matches.filter(predicate).map((match) => match.actor);
  const players = matches.flatMap((match) => match.players);
  const statistics = {
    counts,
    samples,
    loopDelayMillis: Math.round(maxLoopDelayMillis),
    matchGaps: matches.map(({ actor, gapMeter }) => ({ actor, millis: gapMeter.takeMaxGap(now) })),
    playerGapMillis: Math.max(0, ...players.map((player) => player.gapMeter.takeMaxGap(now))),
    lostActors: findActors((match) => match.checker.isLossAnnounced),
    stalledActors: findActors((match) =>
      match.players.some((player) => now - player.gapMeter.lastTickTime > STALL_MILLIS),
    ),
  };
  counts = {};
  samples = {};
  maxLoopDelayMillis = 0;
  return statistics;
}

const COMMANDS = {
  statistics() {},
  reset() {
    matches
      .filter(({ checker }) => checker.isLossAnnounced)
      .forEach(({ checker }) => checker.resetHistory());
  },
  async probe() {
    const silentMatches = matches.filter(
      (match) => Date.now() - match.gapMeter.lastTickTime > PROBE_AFTER_MILLIS,
    );
    await Promise.all(silentMatches.map((match) => match.probeForLoss()));
  },
  async finish() {
    isSending = false;
    const deadline = Date.now() + OUTCOME_TIMEOUT_MILLIS;
    while (Date.now() < deadline && matches.some(({ checker }) => checker.getPendingCount() > 0)) {
      await sleep(100);
    }
    matches.forEach(({ checker }) => checker.checkPendingInputs());
    await Promise.all(matches.map((match) => match.checkEnd()));
  },
};

process.on("disconnect", () => process.exit(0));
process.on("message", async (command) => {
  await COMMANDS[command]();
  matches.forEach(({ checker }) => checker.checkActivations());
  process.send({ statistics: takeStatistics() });
});

const onViolation = (violation) => process.send({ violation });
for (const description of options.matches) {
  const match = new Match(description, options, { addCount, onViolation });
  matches.push(match);
  void match.start();
  await sleep((1000 * options.rampSeconds) / options.matches.length);
}
void sendInputs();
process.send({ isReady: true });
