// The promises about actors that harm their nodes.

/** @import { Check } from "./history.js" */

/** A handler can keep the data loop's thread for 250 ms, and a full collection takes some more. */
const MAX_DELAY_MS = 1_000;
const QUARANTINED_ACTORS = ["harmful/stuck", "harmful/leaking", "harmful/allocating"];

/** @type {Record<string, Check>} */
export const ISOLATION_CHECKS = {
  *"delay-bounded"({ faults, requests }) {
    for (const { startMs, endMs } of faults.filter(({ kind }) => kind === "harmful-actor")) {
      for (const request of requests) {
        const { actor, sentMs, endedMs = Infinity } = request;
        if (actor.startsWith("counter/") && sentMs >= startMs && sentMs <= endMs) {
          yield [endedMs - sentMs <= MAX_DELAY_MS, request];
        }
      }
    }
  },

  *"names-quarantined"({ faults, requests }) {
    for (const { actor = "", nodes } of faults) {
      for (const node of QUARANTINED_ACTORS.includes(actor) ? nodes : []) {
        const last = requests.findLast(
          (request) => request.actor === actor && request.node === node,
        );
        yield [last?.reason === "quarantined", actor, last];
      }
    }
  },
};
