// The promises of `ownership.policy: available`.
import { CONVERGENCE_MS, FAILOVER_MS } from "./history.js";

/** @import { Check } from "./history.js" */

/**
 * An actor with checkpoints stops as `FINISHED` when the store has seen a higher token.
 *
 * @param {string} actor
 * @param {string} stopReason
 */
function isLoss(actor, stopReason) {
  return stopReason === "LOST" || (stopReason === "FINISHED" && actor.startsWith("ledger/"));
}

/** @type {Record<string, Check>} */
export const AVAILABLE_CHECKS = {
  *"both-sides-serve"({ faults, requests }) {
    for (const { startMs, endMs } of faults.filter(({ kind }) => kind === "split")) {
      for (const request of requests) {
        const { operation, actor, sentMs, endedMs = 0 } = request;
        const isInSplit = sentMs > startMs + FAILOVER_MS && sentMs < endMs && endedMs < endMs;
        if (operation === "call" && actor.startsWith("counter/") && isInSplit) {
          yield [request.outcome === "ok", request];
        }
      }
    }
  },

  *"duplicates-stop"(history) {
    for (const activations of history.activationsByActor.values()) {
      for (const [index, later] of activations.entries()) {
        const overlapMs = later.start.timeMs;
        const fault = history.faults.findLast(({ startMs }) => startMs < overlapMs);
        const deadlineMs = (fault?.endMs ?? overlapMs) + CONVERGENCE_MS;
        for (const earlier of activations.slice(0, index)) {
          const hasEnded =
            earlier.events.some(({ type, timeMs }) => type === "stop" && timeMs < overlapMs) ||
            history.hasFault(["kill"], earlier.start.node, earlier.start.timeMs, overlapMs);
          if (!hasEnded) {
            const isLoserTold = [earlier, later]
              .flatMap((activation) => history.listEventsAcrossMoves(activation))
              .some(
                ({ type, actor, detail, timeMs }) =>
                  type === "stop" && isLoss(actor, detail) && timeMs <= deadlineMs,
              );
            yield [isLoserTold, earlier.start, later.start];
          }
        }
      }
    }
  },
};
