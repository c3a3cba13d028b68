import { DELIVERY_CHECKS } from "../lib/delivery/checks.js";
import { testChecks } from "./support.js";

/** @import { ActorEvent, Fault, Request, RunRecord } from "../lib/record.js" */

/** Node 0 tells a courier on node 1 four times, the last two while node 2 is dead. */
function createRecord() {
  /** @type {(id: number, actor?: string) => Request} */
  const createTell = (id, actor = "courier/0") => ({
    id,
    operation: "tell",
    actor,
    node: 0,
    connection: "websocket",
    sentMs: 10_000 * id,
    outcome: "ok",
  });
  /** @type {(type: string, id: number, detail?: string, actor?: string) => ActorEvent} */
  const createEvent = (type, id, detail = "", actor = "courier/0") => ({
    timeMs: 10_000 * id + 1,
    node: 1,
    actor,
    token: "1",
    type,
    count: id,
    detail,
  });
  const tells = [
    createTell(1),
    createTell(2),
    createTell(3),
    createTell(4),
    createTell(5, "absent-courier/0"),
  ];
  const first = createEvent("handle", 1);
  const third = createEvent("handle", 3);
  const fire = createEvent("fire", 2);
  const unwatch = createEvent("unwatch", 2);
  const passivation = createEvent("stop", 6, "FINISHED", "durable-courier/idle-0");
  const events = [
    first,
    createEvent("schedule", 1),
    fire,
    createEvent("watch", 1),
    unwatch,
    createEvent("handle", 2),
    third,
    createEvent("handle", 4),
    createEvent("drop", 5, "NOT_FOUND", "absent-courier/0"),
    createEvent("stop", 6, "MIGRATED"),
    createEvent("stop", 6, "MIGRATED", "durable-courier/0"),
    createEvent("stop", 6, "FINISHED", "courier/stopping-0"),
    passivation,
  ];
  /** @type {Fault} */
  const kill = { kind: "kill", nodes: [2], startMs: 29_000, endMs: 40_000, readyMs: 41_000 };
  const delivery = {
    tells,
    events,
    deadLetterCounts: [0, 1],
    saves: { appends: [], phases: [], finalStates: {} },
  };
  /** @type {RunRecord} */
  const record = { requests: [], events: [], updates: [], statuses: [], faults: [kill], delivery };
  return { record, delivery, first, third, fire, unwatch, passivation };
}

testChecks(DELIVERY_CHECKS, createRecord, [
  [
    "tells-end-once",
    "a handled dead letter",
    (f) => f.delivery.events.push({ ...f.first, type: "drop" }),
  ],
  ["tells-handled", "a drop without a fault", (f) => (f.first.type = "drop")],
  [
    "tells-handled",
    "a lost message of an actor",
    (f) => f.delivery.events.push({ ...f.first, type: "send", count: -1 }),
  ],
  ["tells-accounted", "a loss between two healthy nodes", (f) => (f.third.type = "none")],
  ["tells-ordered", "an overtaken message", (f) => (f.first.timeMs = 25_000)],
  ["dead-letters-counted", "an uncounted drop", (f) => f.delivery.deadLetterCounts.fill(0)],
  ["timers-survive-moves", "a timer that a move ended", (f) => (f.fire.type = "none")],
  ["watches-survive-moves", "a watch that a move ended", (f) => (f.unwatch.type = "none")],
  ["activations-end", "a run without passivation", (f) => (f.passivation.type = "none")],
]);
