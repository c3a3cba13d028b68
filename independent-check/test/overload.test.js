import { OVERLOAD_CHECKS } from "../lib/overload.js";
import { testChecks } from "./support.js";

function createRecord() {
  /** @type {import("../lib/overload.js").Overload} */
  const overload = {
    durationMs: 10_000,
    during: { OK: 35_000, OVERLOADED: 115_000 },
    afterwards: { OK: 10_000 },
  };
  /** @type {import("../lib/record.js").RunRecord} */
  const record = {
    requests: [],
    events: [],
    updates: [],
    statuses: [],
    faults: [{ kind: "overload", nodes: [0], startMs: 0, endMs: 1, overload }],
  };
  for (const node of [0, 1, 2]) {
    const [timeMs, actor, token] = [10_000 * node, "counter/0", `${node}`];
    record.events.push({ timeMs, node, actor, token, type: "start", count: 0, detail: "" });
    record.requests.push({
      id: node,
      operation: "call",
      actor,
      node,
      connection: "http",
      sentMs: timeMs,
      endedMs: timeMs,
      outcome: "ok",
      token,
    });
  }
  for (const node of [0, 1]) {
    const startMs = 10_000 * node + 5_000;
    record.faults.push({ kind: "kill", nodes: [node], startMs, endMs: startMs });
  }
  return { record, overload };
}

testChecks(OVERLOAD_CHECKS, createRecord, [
  [
    "failover-undelayed",
    "a late answer",
    (f) => Object.assign(f.record.requests[2] ?? {}, { endedMs: 22_001 }),
  ],
  ["overload-answers", "too few answers", (f) => (f.overload.during.OK = 34_999)],
  ["overload-ends", "a lasting refusal", (f) => (f.overload.afterwards.OVERLOADED = 1)],
]);
