// Offers one node more than it can handle, and judges S9.
import { setTimeout as sleep } from "node:timers/promises";
import { fetchMetricSum } from "./metrics.js";

/**
 * @import { Check } from "./history.js"
 *
 * @typedef {Record<string, number>} Counts of `OK`, `UNKNOWN` and each reason of a refusal
 * @typedef {{durationMs: number, during: Counts, afterwards: Counts, admitShares?: number[]}} Overload
 */

/** The calls per second that `Flooder.java` lets a node answer, if it does nothing else. */
const CAPACITY = 5_000;
const FLOODER_COUNT = 10;
const RECOVERY_MS = 5_000;
const MAX_FAILOVER_DELAY_MS = 2_000;

/**
 * Offers `share` of the capacity for `durationMs`, and returns the outcomes of the period before.
 *
 * @param {string | undefined} gateway
 * @param {string | undefined} host
 * @param {number} share
 * @param {number} durationMs
 */
async function offerLoad(gateway, host, share, durationMs) {
  const body = JSON.stringify({ host, rate: (share * CAPACITY) / FLOODER_COUNT, durationMs });
  /** @type {Counts} */
  const counts = {};
  const calls = Array.from({ length: FLOODER_COUNT }, async (_, index) => {
    let result;
    do {
      const response = await fetch(`http://${gateway}/v1/actors/flooder/${index}/flood`, {
        method: "POST",
        body,
      });
      result = await response.json();
    } while (result.reason === "overloaded");
    for (const [outcome, count] of Object.entries(result.value?.byOutcome ?? { LOST_COUNTS: 1 })) {
      counts[outcome] = (counts[outcome] ?? 0) + Number(count);
    }
  });
  await Promise.all([...calls, sleep(durationMs)]);
  return counts;
}

/**
 * Returns a node's admit share in each second, which helps to explain a violation.
 *
 * @param {string | undefined} gateway
 * @param {number} durationMs
 */
function sampleAdmitShares(gateway, durationMs) {
  return Promise.all(
    Array.from({ length: durationMs / 1_000 }, async (_, second) => {
      await sleep(1_000 * second);
      return Number((await fetchMetricSum(gateway, "kinetra_admit_share")).toFixed(2));
    }),
  );
}

/**
 * @param {import("./cluster.js").Cluster} cluster
 * @param {number} node any but the last, whose gateway controls the load
 * @param {number} durationMs
 * @returns {Promise<Overload>}
 */
export async function overloadNode({ gateways, addresses }, node, durationMs) {
  const [gateway, host] = [gateways.at(-1), addresses[node]];
  await offerLoad(gateway, host, 0, 1_000);
  const [admitShares] = await Promise.all([
    sampleAdmitShares(gateways[node], durationMs),
    offerLoad(gateway, host, 3, durationMs),
  ]);
  const during = await offerLoad(gateway, host, 0.4, RECOVERY_MS);
  await offerLoad(gateway, host, 0.4, RECOVERY_MS);
  return { durationMs, during, afterwards: await offerLoad(gateway, host, 0, 0), admitShares };
}

/**
 * Returns the time from `kill` until each counter of its node had answered again.
 *
 * @param {import("./history.js").History} history
 * @param {import("./record.js").Fault} kill
 */
function measureFailover({ activations, requests }, { nodes, startMs }) {
  const answerTimes = activations
    .filter(
      ({ start, successor }) =>
        start.actor.startsWith("counter/") &&
        nodes.includes(start.node) &&
        start.timeMs < startMs &&
        (successor?.start.timeMs ?? Infinity) > startMs,
    )
    .map(
      ({ start }) =>
        requests.find(
          ({ actor, operation, outcome, sentMs, token }) =>
            sentMs > startMs &&
            actor === start.actor &&
            operation === "call" &&
            outcome === "ok" &&
            token !== start.token,
        )?.endedMs ?? Infinity,
    );
  return answerTimes.length > 0 ? Math.max(...answerTimes) - startMs : NaN;
}

/** @type {Record<string, Check>} */
export const OVERLOAD_CHECKS = {
  *"failover-undelayed"(history) {
    const kills = history.faults.filter(({ kind }) => kind === "kill");
    const [usualMs = NaN, ...overloadedTimes] = kills.map((kill) => measureFailover(history, kill));
    for (const overloadedMs of overloadedTimes) {
      yield [overloadedMs <= usualMs + MAX_FAILOVER_DELAY_MS, { usualMs, overloadedMs }];
    }
  },

  *"overload-answers"({ faults }) {
    for (const overload of faults.flatMap((fault) => fault.overload ?? [])) {
      yield [(overload.during.OK ?? 0) >= (0.7 * CAPACITY * overload.durationMs) / 1_000, overload];
    }
  },

  *"overload-ends"({ faults }) {
    for (const overload of faults.flatMap((fault) => fault.overload ?? [])) {
      yield [Object.keys(overload.afterwards).join() === "OK", overload];
    }
  },
};
