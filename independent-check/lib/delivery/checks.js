// The promises about one-way messages (S10) and automatic moves (S6), judged by each message's id.
import { DURABILITY_CHECKS } from "../durability/checks.js";
import { DEADLINE_MS, EVICTING_FAULTS, groupBy, listPairs } from "../history.js";
import { isUndeliverable } from "./couriers.js";

/**
 * @import { DurabilityRecord } from "../durability/checks.js"
 * @import { Check, History } from "../history.js"
 * @import { ActorEvent, Fault, Request } from "../record.js"
 *
 * @typedef {object} DeliveryRecord
 * @property {Request[]} tells those of clients to couriers
 * @property {ActorEvent[]} events of couriers and dead letters, whose `count` is a message's id
 * @property {number[]} deadLetterCounts each node's metric at the end
 * @property {DurabilityRecord} saves
 *
 * @typedef {object} Message an accepted one-way message
 * @property {number} id
 * @property {string} actor its target
 * @property {string} stream names its sender and its target
 * @property {number} node its sender's
 * @property {number} sentMs
 * @property {ActorEvent} [end] its `handle` or `drop`
 */

/** The time after a store's outage in which its connections and its actors' retries recover. */
const STORE_RECOVERY_MS = 5_000;

/** @param {ActorEvent[]} events */
function groupEnds(events) {
  const ends = events.filter(({ type }) => type === "handle" || type === "drop");
  return groupBy(ends, ({ count }) => count);
}

/**
 * Returns the accepted messages; those of one stream are in the order of sending.
 *
 * @param {History} history
 * @returns {Message[]}
 */
function listMessages({ delivery: { tells, events } }) {
  const endsById = groupEnds(events);
  const ofClients = tells
    .filter(({ outcome }) => outcome === "ok")
    .map(({ id, actor, node, sentMs, connection }) => ({
      id,
      actor,
      node,
      sentMs,
      stream: `${connection} ${actor}`,
    }));
  const ofActors = events
    .filter(({ type }) => type === "send")
    .map(({ count, detail, node, timeMs, token }) => ({
      id: count,
      actor: detail,
      node,
      sentMs: timeMs,
      stream: `${token} ${detail}`,
    }));
  return [...ofClients, ...ofActors].map((message) => ({
    ...message,
    end: endsById.get(message.id)?.[0],
  }));
}

/**
 * Returns the fault of one of `kinds` during which `message` may have been in transit.
 *
 * @param {History} history
 * @param {Fault["kind"][]} kinds
 * @param {Message} message
 */
function findFault({ faults }, kinds, { sentMs }) {
  return faults.find(
    ({ kind, startMs, endMs, readyMs = Infinity, agreedMs = readyMs }) =>
      kinds.includes(kind) &&
      sentMs >= startMs - DEADLINE_MS &&
      sentMs <= (kind === "store-crash" ? endMs + STORE_RECOVERY_MS : agreedMs),
  );
}

/**
 * Checks that only a drain moves an activation between an event of `beginType` and one of `endType`.
 *
 * @param {History} history
 * @param {string} beginType
 * @param {string} endType
 * @returns {ReturnType<Check>}
 */
function* checkUninterrupted(history, beginType, endType) {
  const { events } = history.delivery;
  for (const group of groupBy(events, ({ actor, token }) => `${actor} ${token}`).values()) {
    const last = group.findLast(({ type }) => type === beginType || type === endType);
    const move = group.find(({ type, detail }) => type === "stop" && detail === "MIGRATED");
    if (last) {
      const isInterrupted =
        last.type === beginType &&
        move &&
        !history.hasFault(["drain"], move.node, move.timeMs, move.timeMs);
      yield [!isInterrupted, last, move];
    }
  }
}

/** @type {Record<string, Check>} */
export const DELIVERY_CHECKS = {
  *"tells-end-once"({ delivery: { tells, events } }) {
    const refusedIds = new Set(
      tells.filter(({ outcome }) => outcome === "refused").map(({ id }) => id),
    );
    for (const [id, ends] of groupEnds(events)) {
      yield [ends.length === 1 && !refusedIds.has(id), ends];
    }
  },

  *"tells-handled"(history) {
    for (const message of listMessages(history)) {
      if (!findFault(history, [...EVICTING_FAULTS, "store-crash"], message)) {
        const { actor, end } = message;
        yield [
          isUndeliverable(actor)
            ? end?.detail.startsWith("NOT_FOUND") === true
            : end?.type === "handle",
          message,
        ];
      }
    }
  },

  *"tells-accounted"(history) {
    for (const stream of groupBy(listMessages(history), (message) => message.stream).values()) {
      /** @type {ActorEvent | undefined} */
      let previous;
      for (const [index, message] of stream.entries()) {
        if (message.end) {
          previous = message.end.type === "handle" ? message.end : previous;
          yield [true];
          continue;
        }
        // Between two messages that one activation has handled, the route has no third node.
        const next = stream.find(({ end }, later) => later > index && end?.type === "handle")?.end;
        const path =
          previous && previous.token === next?.token
            ? [message.node, previous.node]
            : history.nodes;
        const fault = findFault(history, EVICTING_FAULTS, message);
        yield [path.some((node) => fault?.nodes.includes(node)), message, previous, next];
      }
    }
  },

  *"tells-ordered"(history) {
    const handled = listMessages(history).filter(({ end }) => end?.type === "handle");
    const groups = groupBy(handled, ({ stream, end }) => `${stream} ${end?.token}`);
    for (const [previous, next] of [...groups.values()].flatMap(listPairs)) {
      yield [(previous.end?.timeMs ?? 0) <= (next.end?.timeMs ?? 0), previous, next];
    }
  },

  *"dead-letters-counted"({ faults, delivery: { events, deadLetterCounts } }) {
    for (const [node, metric] of deadLetterCounts.entries()) {
      const restart = faults.findLast(
        ({ kind, nodes }) => (kind === "kill" || kind === "drain") && nodes.includes(node),
      );
      const drops = events.filter(
        (event) =>
          event.type === "drop" && event.node === node && event.timeMs > (restart?.endMs ?? 0),
      );
      yield [drops.length === metric, { node, metric, handlerCount: drops.length }];
    }
  },

  "timers-survive-moves": (history) => checkUninterrupted(history, "schedule", "fire"),

  "watches-survive-moves": (history) => checkUninterrupted(history, "watch", "unwatch"),

  /** Shows that the other checks had something to judge. */
  *"activations-end"(history) {
    const stops = history.delivery.events.filter(
      ({ type, node, timeMs }) =>
        type === "stop" && !history.hasFault(["drain"], node, timeMs, timeMs),
    );
    const expectedStops = [
      { reason: "MIGRATED", names: /^courier\/\d/ },
      { reason: "MIGRATED", names: /^durable-courier\// },
      { reason: "FINISHED", names: /^courier\/stopping-/ },
      { reason: "FINISHED", names: /^durable-courier\/idle-/ },
    ];
    for (const { reason, names } of stops.length > 0 ? expectedStops : []) {
      yield [
        stops.some(({ actor, detail }) => detail === reason && names.test(actor)),
        reason,
        names.source,
      ];
    }
  },
};

/** @type {Record<string, Check>} */
export const SAVE_CHECKS = Object.fromEntries(
  ["saves-kept", "nothing-invented", "saved-tokens-rise"].map((name) => [
    name,
    ({ delivery }) => DURABILITY_CHECKS[name]?.(delivery.saves) ?? [],
  ]),
);
