import { ISOLATION_CHECKS } from "../lib/isolation.js";
import { testChecks } from "./support.js";

/** @import { Request, RunRecord } from "../lib/record.js" */

/** A stuck actor is quarantined, and a counter answers meanwhile. */
function createRecord() {
  /** @type {Request} */
  const call = {
    id: 1,
    operation: "call",
    actor: "counter/0",
    node: 0,
    connection: "http",
    sentMs: 10,
    endedMs: 1_010,
    outcome: "ok",
  };
  const refusal = {
    ...call,
    id: 2,
    actor: "harmful/stuck",
    outcome: "refused",
    reason: "quarantined",
  };
  /** @type {RunRecord} */
  const record = {
    requests: [call, refusal],
    events: [],
    updates: [],
    statuses: [],
    faults: [{ kind: "harmful-actor", actor: refusal.actor, nodes: [0], startMs: 0, endMs: 9_000 }],
  };
  return { record, call, refusal };
}

testChecks(ISOLATION_CHECKS, createRecord, [
  ["delay-bounded", "a late answer of another actor", (f) => (f.call.endedMs = 1_011)],
  ["names-quarantined", "a name that may start again", (f) => (f.refusal.reason = "overloaded")],
]);
