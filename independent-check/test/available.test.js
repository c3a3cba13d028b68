import { AVAILABLE_CHECKS } from "../lib/available.js";
import { testChecks } from "./support.js";

/** @import { Request, RunRecord } from "../lib/record.js" */

/** Nodes 3 and 4 are cut off from 1 s to 21 s, and their activation moves and then loses to that of node 0. */
function createRecord() {
  const start = {
    timeMs: 0,
    node: 3,
    actor: "counter/0",
    token: "1",
    type: "start",
    count: 0,
    detail: "ON_DEMAND",
  };
  const moved = { ...start, timeMs: 9_001, node: 4, token: "3", detail: "MIGRATED" };
  const move = [{ ...start, timeMs: 9_000, type: "stop", detail: "MIGRATED" }, moved];
  const stop = { ...moved, timeMs: 22_000, type: "stop", detail: "LOST" };
  /** @type {Request} */
  const call = {
    id: 1,
    operation: "call",
    actor: "counter/0",
    node: 3,
    connection: "http",
    sentMs: 17_000,
    endedMs: 17_005,
    outcome: "ok",
  };
  /** @type {RunRecord} */
  const record = {
    requests: [{ ...call, sentMs: 2_000, endedMs: 2_005, outcome: "refused" }, call],
    events: [start, { ...start, timeMs: 8_000, node: 0, token: "2" }, ...move, stop],
    updates: [],
    statuses: [],
    faults: [{ kind: "split", nodes: [3, 4], startMs: 1_000, endMs: 21_000 }],
  };
  return { record, call, stop };
}

testChecks(AVAILABLE_CHECKS, createRecord, [
  ["both-sides-serve", "a refusal late in the split", (f) => (f.call.outcome = "refused")],
  ["duplicates-stop", "a loser that is told late", (f) => (f.stop.timeMs = 51_001)],
  ["duplicates-stop", "a counter that is not told why", (f) => (f.stop.detail = "FINISHED")],
  ["duplicates-stop", "a loser that keeps running", (f) => f.record.events.pop()],
]);
