import assert from "node:assert/strict";
import { test } from "node:test";
import { checkRecord } from "../lib/verdicts.js";
import { BYSTANDER_CHECKS, ROUTER_CHECKS, STREAM_CHECKS } from "../lib/streams/checks.js";
import { testChecks } from "./support.js";

/**
 * @import { Fault, Request, RunRecord } from "../lib/record.js"
 * @import { Segment } from "../lib/streams/record.js"
 */

/** Node 1 sends to a sink that moves from node 2 to node 3. The router, node 0, is killed. */
function createRecord() {
  /** @type {(hostNode: number, first: number, last: number) => Segment} */
  const createSegment = (hostNode, first, last) => ({
    stream: "1 sink/0",
    senderNode: 1,
    learnsOfRefusals: true,
    hostNode,
    token: `${hostNode}`,
    firstToken: "2",
    first: { sequence: first, sentMs: first, handledMs: first + 0.5 },
    last: { sequence: last, sentMs: last, handledMs: last + 0.5 },
  });
  const source = createSegment(2, 1, 100);
  const target = createSegment(3, 101, 200);
  /** @type {Fault} */
  const kill = { kind: "kill", nodes: [0], startMs: 90, endMs: 150, forwardedCount: 7 };
  /** @type {(id: number, node: number, outcome: string) => Request} */
  const createCall = (id, node, outcome) => ({
    id,
    operation: "call",
    actor: "counter/0",
    node,
    connection: "http",
    token: "1",
    sentMs: 50 * id,
    endedMs: 50 * id + 10,
    outcome,
  });
  const call = createCall(2, 1, "ok");
  /** @type {RunRecord} */
  const record = {
    requests: [
      createCall(1, 1, "ok"),
      createCall(1, 0, "ok"),
      call,
      createCall(2, 0, "disconnected"),
    ],
    events: [
      { timeMs: 0, node: 2, actor: "counter/0", token: "1", type: "start", count: 0, detail: "" },
    ],
    updates: [],
    statuses: [],
    faults: [kill],
    segments: [source, target],
  };
  return { record, source, target, kill, call };
}

/** @type {[string, string, (fixture: ReturnType<typeof createRecord>) => unknown][]} */
const CORRUPTIONS = [
  ["stream-at-most-once", "a repeat after a move", (f) => f.target.first.sequence--],
  [
    "stream-at-most-once",
    "a repeat after a crash",
    (f) => f.record.segments?.push({ ...f.target, firstToken: "9" }),
  ],
  ["stream-order", "an overtaking message", (f) => (f.target.first.handledMs = 0)],
  ["stream-order", "a source that goes on", (f) => (f.source.last.handledMs = 150)],
  ["stream-complete", "a message that a killed router held", (f) => f.target.first.sequence++],
  ["bystanders-serve", "a failed call between healthy nodes", (f) => (f.call.outcome = "unknown")],
  ["routers-forward", "an idle router", (f) => (f.kill.forwardedCount = 0)],
];

testChecks({ ...STREAM_CHECKS, ...BYSTANDER_CHECKS, ...ROUTER_CHECKS }, createRecord, CORRUPTIONS);

test("bystanders-serve judges an HTTP call by the answers that its own core has had", () => {
  const { record, call } = createRecord();
  record.coreCount = 2;
  record.requests.forEach((request) => (request.thread = "7"));
  call.outcome = "unknown";
  const countViolations = () => checkRecord(record, BYSTANDER_CHECKS).at(-1)?.violations.length;

  assert.equal(countViolations(), 1);
  call.thread = "8";
  assert.equal(countViolations(), 0);
  call.thread = undefined;
  assert.equal(countViolations(), 1);
});

test("stream-complete accepts only an uncounted loss at a source that fails just after a move", () => {
  const { record, target, kill } = createRecord();
  const position = { sequence: 300, sentMs: 3_000, handledMs: 3_001 };
  record.segments?.push({ ...target, first: position, last: position });
  const getVerdict = () => checkRecord(record, STREAM_CHECKS).at(-1)?.verdict;

  Object.assign(kill, { nodes: [2], startMs: 500, endMs: 5_000 });
  assert.equal(getVerdict(), "VIOLATED");
  kill.startMs = 201;
  assert.equal(getVerdict(), "held");
  record.streamDrops = [
    { timeMs: 0, node: 1, actor: "sink/0", token: "1", type: "drop", count: 250, detail: "" },
  ];
  assert.equal(getVerdict(), "VIOLATED");
});
