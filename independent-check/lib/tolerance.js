// The promises about faults that clients must not notice.
import { DEADLINE_MS, EVICTING_FAULTS } from "./history.js";

/** @import { Check, History } from "./history.js" */

/** The time in which the ends of a broken link must find a path through a third member. */
const REROUTING_MS = 5_000;

/**
 * Returns the requests to counters before the first fault that may evict or pause a node, except
 * those that packet loss or a newly broken link may have affected.
 *
 * @param {History} history
 */
function listProtectedRequests({ requests, faults }) {
  const endMs = faults.find(
    ({ kind }) => EVICTING_FAULTS.includes(kind) || kind === "short-pause",
  )?.startMs;
  return requests.filter(
    ({ actor, sentMs, endedMs = Infinity }) =>
      actor.startsWith("counter/") &&
      sentMs + DEADLINE_MS < (endMs ?? Infinity) &&
      !faults.some(
        (fault) =>
          endedMs >= fault.startMs &&
          ((fault.kind === "loss" && sentMs <= fault.endMs) ||
            (fault.kind === "broken-link" && sentMs <= fault.startMs + REROUTING_MS)),
      ),
  );
}

/** @type {Record<string, Check>} */
export const TOLERANCE_CHECKS = {
  *"calls-succeed"(history) {
    for (const request of listProtectedRequests(history)) {
      const { operation, outcome, node, sentMs, endedMs = Infinity } = request;
      const isGatewayRestarting = history.faults.some(
        ({ kind, nodes, startMs, readyMs = Infinity }) =>
          kind === "drain" && nodes.includes(node) && startMs <= endedMs && sentMs <= readyMs,
      );
      if (operation === "call") {
        yield [outcome === "ok" || (isGatewayRestarting && outcome !== "unknown"), request];
      }
    }
  },

  *"tells-delivered"(history) {
    for (const request of listProtectedRequests(history)) {
      if (request.operation === "tell" && request.outcome === "ok") {
        yield [history.handlingsById.has(request.id), request];
      }
    }
  },

  *"garbage-counted"({ faults, statuses }) {
    for (const fault of faults.filter(({ kind }) => kind === "garbage")) {
      for (const node of fault.nodes) {
        const ownStatuses = statuses.filter((status) => status.node === node);
        const before = ownStatuses.findLast(({ endedMs }) => endedMs < fault.startMs);
        const after = ownStatuses.find(({ sentMs }) => sentMs > fault.endMs);
        const initialCount = before?.pid === after?.pid ? (before?.unauthenticatedCount ?? 0) : 0;
        yield [(after?.unauthenticatedCount ?? 0) > initialCount, before, after];
      }
    }
  },

  *"bad-requests-refused"({ requests }) {
    for (const request of requests.filter(({ expectedReason }) => expectedReason)) {
      yield [request.outcome === "refused" && request.reason === request.expectedReason, request];
    }
  },
};
