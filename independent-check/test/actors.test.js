import assert from "node:assert/strict";
import { test } from "node:test";
import { ACTOR_CHECKS } from "../lib/actors.js";
import { checkRecord } from "../lib/verdicts.js";
import { testChecks } from "./support.js";

/** @import { ActorEvent, Request, RunRecord, Update } from "../lib/record.js" */

/** Node 0 is killed at 1 s, and node 1 drains at 8 s. Every promise holds and is observed. */
function createRecord() {
  /** @type {RunRecord} */
  const record = {
    requests: [],
    events: [],
    updates: [],
    statuses: [],
    faults: [
      { kind: "kill", nodes: [0], startMs: 1_000, endMs: 2_000 },
      { kind: "drain", nodes: [1], startMs: 8_000, endMs: 8_500, exitStatus: 0 },
    ],
  };
  /** @type {(timeMs: number, node: number, actor: string, token: string, type: string, count: number, detail?: string) => ActorEvent} */
  const addEvent = (timeMs, node, actor, token, type, count, detail = "") => {
    const event = { timeMs, node, actor, token, type, count, detail };
    record.events.push(event);
    return event;
  };
  /** @type {(sentMs: number, operation: Request["operation"], actor: string, fields: Partial<Request>) => Request} */
  const addRequest = (sentMs, operation, actor, fields) => {
    const id = record.requests.length + 1;
    const request = {
      id,
      operation,
      actor,
      node: 0,
      connection: "websocket",
      sentMs,
      endedMs: sentMs + 5,
      outcome: "ok",
      ...fields,
    };
    record.requests.push(request);
    return request;
  };
  /** @type {(sentMs: number, owner: ActorEvent, count: number) => {request: Request, event: ActorEvent, update: Update}} */
  const addCall = (sentMs, { node, actor, token }, count) => {
    const value = { id: record.requests.length + 1, count, isSaved: actor === "ledger/0" };
    const request = addRequest(sentMs, "call", actor, { node, token, value });
    const event = addEvent(sentMs + 1, node, actor, token, "handle", count, `${request.id}`);
    const update = { connection: "websocket", actor, token, sequence: count, value };
    record.updates.push(update);
    return { request, event, update };
  };

  const first = addEvent(0, 0, "counter/0", "9", "start", 0, "ON_DEMAND");
  const early = addCall(10, first, 1);
  record.updates.push({ ...early.update, followsDetach: true });
  const late = addCall(20, first, 2);
  addCall(30, addEvent(0, 0, "ledger/0", "9", "start", 0, "ON_DEMAND"), 1);
  const refused = addRequest(3_000, "call", "counter/0", {
    outcome: "refused",
    reason: "unavailable",
  });
  const second = addEvent(7_000, 1, "counter/0", "10", "start", 0, "ON_DEMAND");
  addCall(7_010, second, 1);
  const lookup = addRequest(7_020, "lookup", "counter/0", { token: "10" });
  addEvent(7_000, 2, "ledger/0", "10", "start", 0, "ON_DEMAND");
  const restore = addEvent(7_001, 2, "ledger/0", "10", "restore", 1);
  addEvent(8_100, 1, "counter/0", "10", "stop", 1, "MIGRATED");
  const third = addEvent(8_200, 2, "counter/0", "11", "start", 1, "MIGRATED");
  const last = addCall(9_000, third, 2);
  Object.assign(last.request, { node: 1 });
  addCall(9_010, third, 3).request.node = 0;
  addEvent(101, 2, "room/0", "9", "start", 0, "CREATED");
  const winner = addRequest(100, "create", "room/0", { token: "9" });
  const loser = addRequest(100, "create", "room/0", {
    outcome: "refused",
    reason: "already_exists",
  });
  return {
    record,
    addEvent,
    addRequest,
    addCall,
    early,
    late,
    last,
    refused,
    lookup,
    restore,
    third,
    winner,
    loser,
  };
}

/** @type {[string, string, (fixture: ReturnType<typeof createRecord>) => unknown][]} */
const CORRUPTIONS = [
  ["at-most-once", "a second handling", (f) => f.record.events.push({ ...f.early.event })],
  ["at-most-once", "a handling by another name", (f) => (f.early.request.actor = "counter/1")],
  ["refused-not-handled", "a handled refusal", (f) => (f.early.request.outcome = "refused")],
  ["reply-matches", "another call's reply", (f) => (f.early.request.value = f.late.request.value)],
  ["reply-matches", "a reply without a handling", (f) => (f.refused.outcome = "ok")],
  ["sender-order", "swapped messages", (f) => (f.early.event.timeMs = 25)],
  ["deadline", "a late outcome", (f) => (f.refused.endedMs = 6_001)],
  ["deadline", "no outcome", (f) => delete f.refused.endedMs],
  ["tokens-rise", "a lower token", (f) => f.addEvent(9_500, 3, "room/0", "8", "start", 0)],
  ["tokens-rise", "a reused token", (f) => f.addEvent(9_500, 2, "room/0", "9", "start", 0)],
  ["one-owner", "a handling after the successor's start", (f) => (f.late.event.timeMs = 7_005)],
  [
    "one-owner",
    "a resume after the successor's start",
    (f) => f.addEvent(7_500, 0, "counter/0", "9", "resume", 2),
  ],
  [
    "suspended-idle",
    "a handling during a suspension",
    (f) => f.addEvent(15, 0, "counter/0", "9", "suspend", 1),
  ],
  ["answers-current", "a stale lookup", (f) => (f.lookup.token = "9")],
  ["answers-current", "an unknown owner", (f) => (f.lookup.token = "12")],
  ["one-create-wins", "two winners", (f) => Object.assign(f.loser, f.winner)],
  ["one-create-wins", "no winner", (f) => Object.assign(f.winner, f.loser)],
  [
    "stays-registered",
    "a live name that is not found",
    (f) => f.addRequest(200, "lookup", "room/0", { outcome: "refused", reason: "not_found" }),
  ],
  ["state-kept", "a lost increment", (f) => (f.late.event.count = 1)],
  [
    "state-kept",
    "old state after a migration",
    (f) => f.record.events.filter(({ token }) => token === "11").forEach((event) => event.count--),
  ],
  [
    "state-kept",
    "a migration whose source never stopped",
    (f) => (f.record.events = f.record.events.filter(({ type }) => type !== "stop")),
  ],
  ["state-kept", "a blank start after a drain", (f) => (f.third.detail = "ON_DEMAND")],
  [
    "state-kept",
    "an eviction for a short pause",
    (f) => Object.assign(f.record.faults[0] ?? {}, { kind: "short-pause" }),
  ],
  [
    "drain-completes",
    "a drain timeout",
    (f) => Object.assign(f.record.faults[1] ?? {}, { exitStatus: 3 }),
  ],
  [
    "drain-completes",
    "an unanswered call",
    (f) => f.addRequest(8_100, "call", "room/0", { node: 1, outcome: "disconnected" }),
  ],
  ["checkpoints-kept", "an old checkpoint", (f) => (f.restore.count = 0)],
  ["updates-advance", "a repeated sequence", (f) => (f.late.update.sequence = 1)],
  ["updates-advance", "a repeat without a detach", (f) => f.record.updates.unshift(f.early.update)],
  [
    "updates-advance",
    "an older update after a detach",
    (f) => f.record.updates.push({ ...f.last.update, followsDetach: true }),
  ],
  ["updates-advance", "an earlier activation", (f) => f.record.updates.push(f.late.update)],
  ["names-answer", "an outage of over 15 s", (f) => f.addCall(24_100, f.third, 4)],
  [
    "names-answer",
    "a final refusal",
    (f) => f.addRequest(9_500, "call", "counter/0", { outcome: "refused" }),
  ],
  ["nodes-return", "a node that never serves again", (f) => (f.last.request.node = 2)],
];

testChecks(ACTOR_CHECKS, createRecord, CORRUPTIONS);

/** @type {(record: RunRecord, promiseName: string) => string | undefined} */
const findVerdict = (record, promiseName) =>
  checkRecord(record, ACTOR_CHECKS).find(({ name }) => name === promiseName)?.verdict;

/** @type {(record: RunRecord, promiseName: string) => void} */
const assertViolated = (record, promiseName) =>
  assert.equal(findVerdict(record, promiseName), "VIOLATED");

/**
 * The move from node 1 to node 2 ends in a blank start at 8.2 s. Node 3 is killed afterwards.
 *
 * @param {number} killMs
 */
function createLostMove(killMs) {
  const { record, third } = createRecord();
  third.detail = "ON_DEMAND";
  record.faults.push({ kind: "kill", nodes: [3], startMs: killMs, endMs: 9_000 });
  return record;
}

test("state-kept rejects a state that is lost 400 ms before a bystander is killed", () =>
  assertViolated(createLostMove(8_600), "state-kept"));

test("state-kept rejects a state that is lost 100 ms before a bystander is killed", () =>
  assertViolated(createLostMove(8_300), "state-kept"));

/** Node 3 is killed between the source's stop and the blank start. */
const MID_MOVE_MS = 8_150;

test("state-kept rejects a lost state whose source reports no failed target", () =>
  assertViolated(createLostMove(MID_MOVE_MS), "state-kept"));

test("state-kept rejects a lost state if another move had the failed target", () => {
  const failedMoves = [{ actor: "ledger/0", token: "10" }];
  assertViolated({ ...createLostMove(MID_MOVE_MS), failedMoves }, "state-kept");
});

test("state-kept accepts a state that is lost with the target of its move", () => {
  const failedMoves = [{ actor: "counter/0", token: "10" }];
  assert.equal(findVerdict({ ...createLostMove(MID_MOVE_MS), failedMoves }, "state-kept"), "held");
});

/**
 * Every call to `actor` is refused for 20 s, without a fault.
 *
 * @param {string} actor
 */
function createOutage(actor) {
  const { record, addRequest } = createRecord();
  for (let sentMs = 10_000; sentMs <= 30_000; sentMs += 1_000) {
    addRequest(sentMs, "call", actor, { outcome: "refused", reason: "unavailable" });
  }
  return record;
}

test("names-answer rejects 20 s of refusals for a plain name", () =>
  assertViolated(createOutage("counter/0"), "names-answer"));

test("names-answer rejects 20 s of refusals for a durable name", () =>
  assertViolated(createOutage("ledger/0"), "names-answer"));

test("names-answer excuses only durable names while the store is down", () => {
  const verdicts = ["ledger/0", "counter/0"].map((actor) => {
    const record = createOutage(actor);
    Object.assign(record.requests.at(-1) ?? {}, { outcome: "ok" });
    record.faults.push({ kind: "store-crash", nodes: [], startMs: 9_500, endMs: 29_000 });
    return findVerdict(record, "names-answer");
  });
  assert.deepEqual(verdicts, ["held", "VIOLATED"]);
});
