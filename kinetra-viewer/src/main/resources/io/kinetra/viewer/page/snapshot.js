/** @import { Interval, ObserverHistory, Run } from "./types.js" */

const STATUSES = ["alive", "suspect", "dead", "left"];

/**
 * @typedef {object} NodeState
 * @property {string} status what the observer believed
 * @property {string} incarnation
 * @property {"running" | "paused" | "down" | "not recorded"} process what was true
 * @property {boolean} isMissing whether the node's own events are missing
 */

/**
 * Returns the state of every node at `time`, by replaying the observer's whole history up to it.
 * @param {Run} run
 * @param {ObserverHistory} history
 * @param {number} time
 * @returns {NodeState[]}
 */
export function computeNodeStates(run, history, time) {
  /** @type {Map<number, ObserverHistory["members"][number]>} */
  const table = new Map();
  for (const change of history.members) {
    if (change[0] > time) {
      break;
    }
    change[1] < 0 ? table.clear() : table.set(change[1], change);
  }
  const processEvents = new Map(
    run.processes
      .filter((change) => change.timeNanos <= time)
      .map((change) => [change.node, change.event]),
  );
  const missing = new Set(
    run.gaps.filter((gap) => containsTime(gap, time)).map((gap) => gap.index),
  );
  return Array.from({ length: run.nodeCount }, (_, node) => {
    const entry = table.get(node);
    const event = processEvents.get(node) ?? "stop";
    return {
      status: entry ? STATUSES[entry[4]] : "unknown",
      incarnation: entry ? `(${entry[2]}, ${entry[3]})` : "",
      process: missing.has(node)
        ? "not recorded"
        : event === "pause"
          ? "paused"
          : event === "crash" || event === "stop"
            ? "down"
            : "running",
      isMissing: missing.has(node),
    };
  });
}

/**
 * @param {Interval} interval
 * @param {number} time
 */
export function containsTime(interval, time) {
  return interval.startNanos <= time && time < interval.endNanos;
}
