// The promises about routers and planned moves, judged from numbered streams of one-way messages.
import { DEADLINE_MS, EVICTING_FAULTS, MOVE_MS, groupBy, listPairs } from "../history.js";

/**
 * @import { Check, History } from "../history.js"
 * @import { Fault, Request } from "../record.js"
 * @import { Segment } from "./record.js"
 */

/** @type {Fault["kind"][]} */
const PROCESS_FAULTS = ["kill", "short-pause", "long-pause", "overload"];

/**
 * Returns each pair of neighbouring segments, among those with equal keys.
 *
 * @param {Segment[]} segments
 * @param {(segment: Segment) => string} getKey
 * @param {"sequence" | "handledMs"} order
 */
function listNeighbours(segments, getKey, order) {
  const sorted = segments.toSorted((a, b) => a.first[order] - b.first[order]);
  return [...groupBy(sorted, getKey).values()].flatMap(listPairs);
}

/** @param {Segment} segment */
const getLineage = ({ stream, firstToken }) => `${stream} ${firstToken}`;

/**
 * Returns whether the sender or a host of two segments may have been evicted between them.
 *
 * @param {History} history
 * @param {Segment} previous
 * @param {Segment} next
 */
function hasFailedEndpoint(history, previous, next) {
  return [previous.senderNode, previous.hostNode, next.hostNode].some((node) =>
    history.hasFault(EVICTING_FAULTS, node, previous.last.sentMs, next.first.handledMs),
  );
}

/**
 * Returns whether a gap began just after a move whose source then failed, and no node dropped a
 * message of it. The sender then had not learned of the move.
 *
 * @param {History} history
 * @param {Segment} previous
 * @param {Segment} next
 */
function isLostAtSource(history, { stream, token, last }, { first }) {
  return (
    history.segments.some(
      (source) =>
        source.stream === stream &&
        BigInt(source.token) < BigInt(token) &&
        Math.abs(last.sentMs - source.last.handledMs) <= MOVE_MS &&
        history.hasFault(EVICTING_FAULTS, source.hostNode, last.sentMs, last.sentMs + MOVE_MS),
    ) &&
    !history.dropsByStream
      .get(stream)
      ?.some(({ count }) => count > last.sequence && count < first.sequence)
  );
}

/**
 * Returns whether the activation that answered an earlier call of the same gateway still ran at the
 * end of `request`, and neither its node nor the gateway's had a fault in between.
 *
 * @param {History} history
 * @param {Request} answered
 * @param {Request} request
 */
function isRouteIntact(history, answered, { node, sentMs, endedMs = Infinity }) {
  const events = history.findActivation(answered)?.events ?? [];
  const last = events.at(-1);
  return (
    last !== undefined &&
    (answered.endedMs ?? Infinity) < sentMs &&
    (last.type !== "stop" || last.timeMs > endedMs) &&
    ![node, last.node].some((endpoint) =>
      history.hasFault(
        [...EVICTING_FAULTS, "short-pause", "drain", "overload"],
        endpoint,
        answered.sentMs - DEADLINE_MS,
        endedMs,
      ),
    )
  );
}

/** @type {Record<string, Check>} */
export const STREAM_CHECKS = {
  *"stream-at-most-once"({ segments }) {
    for (const [previous, next] of listNeighbours(segments, ({ stream }) => stream, "sequence")) {
      yield [previous.last.sequence < next.first.sequence, previous, next];
    }
  },

  *"stream-order"({ segments }) {
    for (const [previous, next] of listNeighbours(segments, getLineage, "handledMs")) {
      const isHeld =
        previous.last.sequence < next.first.sequence &&
        previous.last.handledMs <= next.first.handledMs &&
        BigInt(previous.token) <= BigInt(next.token);
      yield [isHeld, previous, next];
    }
  },

  *"stream-complete"(history) {
    for (const [previous, next] of listNeighbours(history.segments, getLineage, "sequence")) {
      if (previous.learnsOfRefusals && !hasFailedEndpoint(history, previous, next)) {
        const isComplete = next.first.sequence <= previous.last.sequence + 1;
        yield [isComplete || isLostAtSource(history, previous, next), previous, next];
      }
    }
  },
};

/** @type {Record<string, Check>} */
export const BYSTANDER_CHECKS = {
  *"bystanders-serve"(history) {
    const faults = history.faults.filter(({ kind }) => PROCESS_FAULTS.includes(kind));
    /** @type {Map<string, Request>} for each caller and name, the last call that was answered */
    const answeredCalls = new Map();
    for (const request of history.requests) {
      const { operation, actor, node, sentMs, endedMs = Infinity } = request;
      if (operation !== "call" || !actor.startsWith("counter/")) {
        continue;
      }
      // Each core has its own routes, and each gateway thread serves one core.
      const caller = request.thread === undefined ? node : `${node}/${request.thread}`;
      const answered = answeredCalls.get(`${caller} ${actor}`);
      const isDuringFault = faults.some(
        ({ startMs, endMs }) => startMs <= endedMs && sentMs <= endMs + DEADLINE_MS,
      );
      if (isDuringFault && answered && isRouteIntact(history, answered, request)) {
        yield [request.outcome === "ok", request, answered];
      }
      if (request.outcome === "ok") {
        answeredCalls.set(`${caller} ${actor}`, request).set(`${node} ${actor}`, request);
      }
    }
  },
};

/** @type {Record<string, Check>} */
export const ROUTER_CHECKS = {
  *"routers-forward"({ faults }) {
    for (const fault of faults.filter(({ forwardedCount }) => forwardedCount !== undefined)) {
      yield [(fault.forwardedCount ?? 0) > 0, fault];
    }
  },
};
