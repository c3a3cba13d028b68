// Finds a machine's router by its metrics, as an operator would.
import { setTimeout as sleep } from "node:timers/promises";
import { fetchMetricSum } from "./metrics.js";

const SAMPLE_PERIOD_MS = 1_000;

/** @param {string | undefined} gateway */
const fetchForwardedCount = (gateway) =>
  fetchMetricSum(gateway, "kinetra_router_forwarded_frames_total");

/**
 * Returns the one of `nodes` that forwards the most frames in the next second.
 *
 * @param {string[]} gateways
 * @param {number[]} nodes
 */
export async function findRouter(gateways, nodes) {
  const samples = nodes.map(async (node) => {
    const initialCount = await fetchForwardedCount(gateways[node]);
    await sleep(SAMPLE_PERIOD_MS);
    return { node, forwardedCount: (await fetchForwardedCount(gateways[node])) - initialCount };
  });
  return (await Promise.all(samples)).reduce((a, b) =>
    a.forwardedCount >= b.forwardedCount ? a : b,
  );
}
