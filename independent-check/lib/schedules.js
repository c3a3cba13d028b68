// The fault schedules. Each one runs on a new cluster.

/**
 * @import { Fault } from "./record.js"
 *
 * @typedef {object} Step
 * @property {Fault["kind"]} kind
 * @property {number[]} nodes
 * @property {number} durationMs
 * @property {number} recoveryMs the time without faults after all nodes are ready again
 * @property {"empty" | "old"} [disk] what a killed node finds in its data directory
 *
 * @typedef {{hosts: string[], sharesMachines?: boolean, policy?: "available", steps: Step[]}} Schedule
 */

export const NODES = [0, 1, 2, 3, 4];
const ONE_HOST = NODES.map(() => "127.0.0.1");

/** @type {(kind: Step["kind"], nodes: number[], durationMs: number, recoveryMs: number, disk?: Step["disk"]) => Step} */
const createStep = (kind, nodes, durationMs, recoveryMs, disk) => ({
  kind,
  nodes,
  durationMs,
  recoveryMs,
  disk,
});

const ROLLING_RESTART = NODES.map((node) => createStep("drain", [node], 0, 0));

/**
 * Faults that must cost no call come first, because `calls-succeed` ends at the first other one.
 *
 * @type {Record<string, Schedule>}
 */
export const SCHEDULES = {
  processes: {
    hosts: ONE_HOST,
    steps: [
      createStep("kill", [1], 10_000, 2_000),
      createStep("kill", [2], 0, 5_000),
      createStep("short-pause", [0], 2_000, 5_000),
      createStep("long-pause", [0], 20_000, 2_000),
      createStep("split", [3, 4], 12_000, 2_000),
      ...ROLLING_RESTART,
      createStep("majority-loss", [0, 2, 4], 6_000, 10_000),
    ],
  },
  network: {
    hosts: ONE_HOST,
    steps: [
      ...ROLLING_RESTART,
      createStep("garbage", NODES, 2_000, 1_000),
      createStep("broken-link", [0, 1], 10_000, 2_000),
      createStep("loss", NODES, 10_000, 4_000),
      createStep("one-way-split", [2], 12_000, 2_000),
      createStep("kill", [3], 0, 3_000, "empty"),
      createStep("kill", [0], 0, 3_000, "old"),
      createStep("majority-loss", NODES, 0, 10_000),
    ],
  },
  machines: {
    hosts: ["127.0.0.2", "127.0.0.2", "127.0.0.3", "127.0.0.3", "127.0.0.4"],
    sharesMachines: true,
    steps: [
      createStep("garbage", NODES, 2_000, 1_000),
      createStep("key-rotation", NODES, 3_000, 1_000),
      ...ROLLING_RESTART,
      createStep("short-pause", [0], 2_000, 3_000),
      createStep("long-pause", [2], 12_000, 2_000),
      createStep("kill", [0, 1], 8_000, 10_000),
    ],
  },
  available: {
    hosts: ONE_HOST,
    policy: "available",
    steps: [
      createStep("split", [3, 4], 20_000, 5_000),
      createStep("kill", [0], 8_000, 3_000),
      createStep("long-pause", [1], 12_000, 8_000),
    ],
  },
};
