// Indexes over a record, which the promises share.
import { NODES } from "./schedules.js";

/**
 * @import { ActorEvent, Fault, RunRecord } from "./record.js"
 * @typedef {{start: ActorEvent, events: ActorEvent[], successor?: Activation}} Activation
 * @typedef {(history: History) => Iterable<[boolean, ...unknown[]]>} Check
 */

/**
 * The faults after which a node may be evicted.
 *
 * @type {Fault["kind"][]}
 */
export const EVICTING_FAULTS = ["kill", "long-pause", "split", "one-way-split", "majority-loss"];

/** The default `actor.request_timeout`, and the documented allowance for noticing it late. */
export const DEADLINE_MS = 2_000 + 1_000;
/** The time after an actor's stop for a move in which its state and messages may be at the source. */
export const MOVE_MS = 250;
export const FAILOVER_MS = 15_000;
export const CONVERGENCE_MS = 30_000;

/**
 * @template T, K
 * @param {T[]} items
 * @param {(item: T) => K} getKey
 */
export function groupBy(items, getKey) {
  /** @type {Map<K, T[]>} */
  const groups = new Map();
  for (const item of items) {
    const group = groups.get(getKey(item)) ?? [];
    group.push(item);
    groups.set(getKey(item), group);
  }
  return groups;
}

/**
 * Returns each item but the first, after its predecessor.
 *
 * @template T
 * @param {T[]} items
 * @returns {[T, T][]}
 */
export function listPairs(items) {
  return items.slice(1).map((item, index) => [/** @type {T} */ (items[index]), item]);
}

export class History {
  /** @param {RunRecord} record */
  constructor({
    requests,
    updates,
    faults,
    statuses,
    events,
    nodeCount = NODES.length,
    segments = [],
    streamDrops = [],
    failedMoves = [],
    endMs = Infinity,
    replay,
    delivery = {
      tells: [],
      events: [],
      deadLetterCounts: [],
      saves: { appends: [], phases: [], finalStates: {} },
    },
  }) {
    this.delivery = delivery;
    this.replay = replay;
    this.nodes = [...Array(nodeCount).keys()];
    this.segments = segments;
    this.failedMoves = failedMoves;
    this.dropsByStream = groupBy(streamDrops, ({ token, actor }) => `${token} ${actor}`);
    this.endMs = endMs;
    this.statuses = statuses;
    this.requests = requests;
    this.updates = updates;
    this.faults = faults;
    this.requestsById = new Map(requests.map((request) => [request.id, request]));
    const sortedEvents = events.toSorted((a, b) => a.timeMs - b.timeMs);
    const handlings = sortedEvents.filter(({ type }) => type === "handle");
    this.handlingsById = groupBy(handlings, ({ detail }) => Number(detail));
    const groups = groupBy(sortedEvents, ({ actor, token, node }) => `${actor} ${token} ${node}`);
    /** @type {Activation[]} in the order of their starts */
    this.activations = [...groups.values()].map((group) => ({
      start: /** @type {ActorEvent} */ (group[0]),
      events: group,
    }));
    this.activationsByActor = groupBy(this.activations, ({ start }) => start.actor);
    for (const [previous, next] of [...this.activationsByActor.values()].flatMap(listPairs)) {
      previous.successor = next;
    }
  }

  /** @param {{actor: string, token?: string}} answer */
  findActivation({ actor, token }) {
    return this.activationsByActor.get(actor)?.find(({ start }) => start.token === token);
  }

  /**
   * Returns whether a fault of one of `kinds` acted on `node` between `fromMs` and `toMs`.
   *
   * @param {Fault["kind"][]} kinds
   * @param {number} node
   * @param {number} fromMs
   * @param {number} toMs
   */
  hasFault(kinds, node, fromMs, toMs) {
    return this.faults.some(
      ({ kind, nodes, startMs, endMs, liveMs = endMs }) =>
        kinds.includes(kind) &&
        (nodes.includes(node) || kind === "majority-loss") &&
        startMs <= toMs &&
        liveMs >= fromMs,
    );
  }

  /**
   * Returns the events of `activation` and of the activations to which its state moved.
   *
   * @param {Activation} activation
   * @returns {ActorEvent[]}
   */
  listEventsAcrossMoves({ events, start }) {
    const last = events.at(-1) ?? start;
    const isTarget = (/** @type {Activation} */ { start: next }) =>
      next.detail === "MIGRATED" && next.timeMs > last.timeMs && next.count === last.count;
    const target =
      last.type === "stop" && last.detail === "MIGRATED"
        ? this.activationsByActor.get(start.actor)?.find(isTarget)
        : undefined;
    return target ? [...events, ...this.listEventsAcrossMoves(target)] : events;
  }

  /**
   * Returns whether a fault allows `activation` to have lost its name by `timeMs`. A fault may
   * interrupt a move only if it hits the source, or the source has logged that its target failed.
   *
   * @param {Activation} activation
   * @param {number} timeMs
   */
  mayBeLost({ start, events, successor }, timeMs) {
    const last = events.at(-1) ?? start;
    const hasTargetFailed = this.failedMoves.some(
      ({ actor, token }) => actor === start.actor && token === start.token,
    );
    const isMoveInterrupted =
      last.type === "stop" &&
      last.detail === "MIGRATED" &&
      last.timeMs <= timeMs &&
      successor?.start.detail !== "MIGRATED" &&
      this.faults.some(
        ({ kind, nodes, startMs }) =>
          EVICTING_FAULTS.includes(kind) &&
          Math.abs(startMs - last.timeMs) <= MOVE_MS &&
          startMs < (successor?.start.timeMs ?? Infinity) &&
          (hasTargetFailed || nodes.includes(start.node) || kind === "majority-loss"),
      );
    return isMoveInterrupted || this.hasFault(EVICTING_FAULTS, start.node, start.timeMs, timeMs);
  }
}
