import { REPLAY_CHECKS } from "../lib/replay.js";
import { testChecks } from "./support.js";

function createRecord() {
  /** @type {import("../lib/replay.js").Replay} */
  const replay = { replayed_event_count: 1, divergence_count: 0, violations: [] };
  return { record: { requests: [], events: [], updates: [], statuses: [], faults: [], replay } };
}

testChecks(REPLAY_CHECKS, createRecord, [
  ["recordings-replay", "a divergence", (f) => (f.record.replay.divergence_count = 1)],
  ["recordings-replay", "a violation", (f) => (f.record.replay.violations = ["S1"])],
  ["recordings-replay", "no replayed event", (f) => (f.record.replay.replayed_event_count = 0)],
]);
