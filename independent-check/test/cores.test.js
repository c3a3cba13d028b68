import { CORE_CHECKS } from "../lib/cores.js";
import { testChecks } from "./support.js";

/** @import { RunRecord } from "../lib/record.js" */

/** A node is killed while its second core runs an actor. */
function createRecord() {
  const start = {
    timeMs: 10,
    node: 1,
    core: 1,
    actor: "counter/0",
    token: "1",
    type: "start",
    count: 0,
    detail: "",
  };
  /** @type {RunRecord} */
  const record = {
    requests: [],
    events: [start],
    updates: [],
    statuses: [],
    faults: [{ kind: "kill", nodes: [1], startMs: 20, endMs: 30 }],
  };
  return { record, start };
}

testChecks(CORE_CHECKS, createRecord, [
  ["faults-hit-cores", "actors on first cores only", ({ start }) => (start.core = 0)],
  ["faults-hit-cores", "actors on other nodes only", ({ start }) => (start.node = 0)],
]);
