import { TOLERANCE_CHECKS } from "../lib/tolerance.js";
import { testChecks } from "./support.js";

/** @import { Fault, Request, RunRecord, Status } from "../lib/record.js" */

/** Calls fail only at a draining gateway, in a newly broken link, and after a crash. */
function createRecord() {
  /** @type {Fault} */
  const garbage = {
    kind: "garbage",
    nodes: [0],
    startMs: 1_000,
    endMs: 2_000,
  };
  /** @type {RunRecord} */
  const record = {
    requests: [],
    events: [
      {
        timeMs: 11,
        node: 0,
        actor: "counter/0",
        token: "1",
        type: "handle",
        count: 1,
        detail: "1",
      },
    ],
    updates: [],
    statuses: [],
    faults: [
      garbage,
      { kind: "drain", nodes: [0], startMs: 3_000, endMs: 4_000, readyMs: 5_000 },
      { kind: "broken-link", nodes: [0, 1], startMs: 10_000, endMs: 20_000 },
      { kind: "kill", nodes: [1], startMs: 30_000, endMs: 31_000 },
    ],
  };
  /** @type {(sentMs: number, operation: Request["operation"], outcome: string) => Request} */
  const addRequest = (sentMs, operation, outcome) => {
    const id = record.requests.length + 1;
    const request = {
      id,
      operation,
      actor: "counter/0",
      node: 0,
      connection: "http",
      sentMs,
      endedMs: sentMs + 5,
      outcome,
    };
    record.requests.push(request);
    return request;
  };
  /** @type {(sentMs: number, unauthenticatedCount: number) => Status} */
  const addStatus = (sentMs, unauthenticatedCount) => {
    const status = {
      round: sentMs,
      node: 0,
      sentMs,
      endedMs: sentMs + 5,
      pid: 1,
      generation: 1,
      viewNumber: 1,
      unauthenticatedCount,
      members: [],
    };
    record.statuses.push(status);
    return status;
  };
  addRequest(10, "tell", "ok");
  const drainRefusal = addRequest(3_500, "call", "refused");
  addRequest(11_000, "call", "unknown");
  addRequest(30_500, "call", "refused");
  addStatus(0, 2);
  const badRequest = Object.assign(addRequest(1_100, "call", "refused"), {
    actor: "ledger/bad",
    reason: "malformed",
    expectedReason: "malformed",
  });
  return { record, addRequest, garbage, drainRefusal, badRequest, lastStatus: addStatus(2_100, 9) };
}

/** @type {[string, string, (fixture: ReturnType<typeof createRecord>) => unknown][]} */
const CORRUPTIONS = [
  ["calls-succeed", "a refusal during garbage", (f) => f.addRequest(1_500, "call", "refused")],
  ["calls-succeed", "a refusal while another node drains", (f) => (f.drainRefusal.node = 1)],
  ["calls-succeed", "an unknown outcome in a drain", (f) => (f.drainRefusal.outcome = "unknown")],
  ["calls-succeed", "a link that stays broken", (f) => f.addRequest(15_001, "call", "unknown")],
  ["tells-delivered", "a message lost in a drain", (f) => f.addRequest(3_100, "tell", "ok")],
  ["garbage-counted", "an unchanged count", (f) => (f.lastStatus.unauthenticatedCount = 2)],
  ["bad-requests-refused", "another reason", (f) => (f.badRequest.reason = "internal_error")],
];

testChecks(TOLERANCE_CHECKS, createRecord, CORRUPTIONS);
