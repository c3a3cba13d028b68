import { MEMBERSHIP_CHECKS } from "../lib/membership.js";
import { NODES } from "../lib/schedules.js";
import { testChecks } from "./support.js";

/** @import { RunRecord, Status } from "../lib/record.js" */

/** Node 0 is killed at 1 s, is marked dead by 5 s, and has rejoined as generation 2 by 20 s. */
function createRecord() {
  /** @type {RunRecord} */
  const record = {
    requests: [],
    events: [],
    updates: [],
    statuses: [],
    faults: [{ kind: "kill", nodes: [0], startMs: 1_000, endMs: 10_000 }],
  };
  /** @type {(sentMs: number, observers: number[], generation: number, status: string) => Status[]} */
  const addRound = (sentMs, observers, generation, status) => {
    const round = observers.map((node) => ({
      round: sentMs,
      node,
      sentMs,
      endedMs: sentMs + 5,
      pid: node === 0 ? 100 * generation : node,
      generation: node === 0 ? generation : 1,
      viewNumber: generation,
      unauthenticatedCount: 0,
      members: NODES.map((member) => ({
        node: member,
        generation: member === 0 ? generation : 1,
        refutation: 0,
        status: member === 0 ? status : "ALIVE",
      })),
    }));
    record.statuses.push(...round);
    return round;
  };
  addRound(0, NODES, 1, "ALIVE");
  const detected = addRound(5_000, NODES.slice(1), 1, "DEAD");
  const rejoined = addRound(20_000, NODES, 2, "ALIVE");
  return { record, addRound, detected, rejoined };
}

/** @type {[string, string, (fixture: ReturnType<typeof createRecord>) => unknown][]} */
const CORRUPTIONS = [
  [
    "crash-detected",
    "one late observer",
    (f) => Object.assign(f.detected[2]?.members[0] ?? {}, { status: "SUSPECT" }),
  ],
  [
    "generations-rise",
    "a restart with the same generation",
    (f) => Object.assign(f.rejoined[0] ?? {}, { generation: 1 }),
  ],
  ["death-final", "a revived incarnation", (f) => f.addRound(6_000, [1], 1, "ALIVE")],
  ["death-final", "a removed generation that returns", (f) => f.addRound(21_000, [1], 1, "LEFT")],
  [
    "no-false-verdict",
    "a verdict on a healthy node",
    (f) => Object.assign(f.detected[0]?.members[3] ?? {}, { status: "DEAD" }),
  ],
  [
    "members-agree",
    "different views",
    (f) => Object.assign(f.rejoined[3] ?? {}, { viewNumber: 3 }),
  ],
  [
    "members-agree",
    "a late agreement",
    (f) => f.rejoined.forEach((status) => (status.sentMs = 40_001)),
  ],
];

testChecks(MEMBERSHIP_CHECKS, createRecord, CORRUPTIONS);
