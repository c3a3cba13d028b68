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
 * @property {Fault["actor"]} [actor]
 * @property {boolean} [targetsRouter] whether only the router among `nodes` is affected
 * @property {Step} [concurrentStep] a fault that begins a quarter of `durationMs` after this one
 * @property {boolean} [omitsRecover] whether a lost majority must recover without the command
 *
 * @typedef {object} Schedule
 * @property {string[]} hosts of each node
 * @property {Step[]} steps
 * @property {boolean} [sharesMachines] whether the nodes of a host have one machine label
 * @property {boolean} [forcesRouters] whether `link.router_threshold` is 0
 * @property {boolean} [hasStreams] whether the nodes send streams, and actors keep moving
 * @property {number} [coreCount] `node.cores`; above 1, the counters are parallel
 * @property {boolean} [hasWitnessedKills] whether a kill spares the exit witness, as `kill -9` does
 * @property {"available"} [policy]
 * @property {"direct" | "pooled"} [store] how the nodes reach PostgreSQL; it adds couriers and saves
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

const FIRST_MACHINE = [0, 1, 2, 3, 4];
const SECOND_MACHINE = [5, 6, 7, 8, 9];
const BOTH_MACHINES = [...FIRST_MACHINE, ...SECOND_MACHINE];

/** @type {(kind: Step["kind"], machine: number[], durationMs: number, recoveryMs: number) => Step} */
const createRouterStep = (...parameters) => ({ ...createStep(...parameters), targetsRouter: true });

/**
 * Only the last three steps may cost a one-way message.
 *
 * @param {Schedule["store"]} store
 * @param {Schedule["policy"]} [policy]
 * @returns {Schedule}
 */
const createDeliverySchedule = (store, policy) => ({
  hosts: ONE_HOST,
  store,
  policy,
  steps: [
    createStep("store-stall", [], 1_200, 3_000),
    createStep("short-pause", [0], 500, 3_000),
    createStep("short-pause", [1, 2, 3], 1_900, 4_000),
    createStep("store-stall", [], 3_000, 3_000),
    ...ROLLING_RESTART,
    createStep("short-pause", [4], 1_900, 7_000),
    createStep("store-crash", [], 20_000, 12_000),
    createStep("kill", [1], 6_000, 8_000),
    createStep("split", [3, 4], 25_000, 10_000),
  ],
});

/**
 * Faults that must cost no call come first, because `calls-succeed` ends at the first other one.
 *
 * @satisfies {Record<string, Schedule>}
 */
const ONE_CORE_SCHEDULES = {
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
  "processes-short": {
    hosts: ONE_HOST,
    steps: [
      createStep("kill", [1], 8_000, 3_000),
      createStep("kill", [2], 0, 5_000),
      createStep("split", [3, 4], 12_000, 10_000),
      createStep("drain", [0], 0, 5_000),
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
    forcesRouters: true,
    steps: [
      createStep("garbage", NODES, 2_000, 1_000),
      createStep("key-rotation", NODES, 3_000, 1_000),
      ...ROLLING_RESTART,
      createStep("short-pause", [0], 2_000, 3_000),
      createStep("long-pause", [2], 12_000, 2_000),
      createStep("kill", [0, 1], 8_000, 10_000),
    ],
  },
  routers: {
    hosts: [...FIRST_MACHINE.map(() => "127.0.0.2"), ...SECOND_MACHINE.map(() => "127.0.0.3")],
    sharesMachines: true,
    hasStreams: true,
    steps: [
      // A node that is not a router gets only a few datagrams a second from the network.
      createStep("garbage", BOTH_MACHINES, 10_000, 3_000),
      createRouterStep("drain", FIRST_MACHINE, 0, 3_000),
      createRouterStep("short-pause", SECOND_MACHINE, 300, 2_000),
      createRouterStep("short-pause", FIRST_MACHINE, 2_000, 3_000),
      createRouterStep("kill", SECOND_MACHINE, 0, 5_000),
      createRouterStep("long-pause", FIRST_MACHINE, 12_000, 3_000),
      createRouterStep("kill", FIRST_MACHINE, 8_000, 3_000),
      createStep("loss", BOTH_MACHINES, 5_000, 4_000),
      { ...createStep("majority-loss", [0, 1, 2, 5, 6, 7], 3_000, 10_000), omitsRecover: true },
      createRouterStep("short-pause", SECOND_MACHINE, 1_000, 5_000),
    ],
  },
  moves: {
    hosts: ONE_HOST,
    hasStreams: true,
    steps: [
      createStep("garbage", NODES, 2_000, 2_000),
      createStep("drain", [0, 1], 0, 2_000),
      createStep("broken-link", [2, 3], 8_000, 2_000),
      createStep("loss", NODES, 5_000, 4_000),
      createStep("short-pause", [4], 2_000, 3_000),
      createStep("kill", [1], 0, 4_000),
      createStep("split", [0, 2], 10_000, 4_000),
      createStep("long-pause", [3], 10_000, 4_000),
      createStep("one-way-split", [4], 10_000, 4_000),
      createStep("kill", [0], 6_000, 8_000),
    ],
  },
  harmful: {
    hosts: ONE_HOST,
    steps: [
      createStep("garbage", NODES, 2_000, 1_000),
      ...Object.entries({
        throwing: 5_000,
        slow: 10_000,
        stuck: 10_000,
        leaking: 20_000,
        allocating: 5_000,
      }).map(([name, durationMs]) => ({
        ...createStep("harmful-actor", NODES, durationMs, 3_000),
        actor: `harmful/${name}`,
      })),
      createStep("drain", [0], 0, 3_000),
      createStep("kill", [1], 0, 8_000),
      createStep("kill", [2], 6_000, 8_000),
    ],
  },
  overload: {
    hosts: ONE_HOST,
    steps: [
      createStep("overload", [0], 20_000, 2_000),
      createStep("kill", [1], 6_000, 10_000),
      createStep("overload", [1], 20_000, 2_000),
      createStep("drain", [2], 0, 3_000),
      {
        ...createStep("overload", [0], 20_000, 2_000),
        concurrentStep: createStep("kill", [3], 8_000, 0),
      },
    ],
  },
  delivery: createDeliverySchedule("direct"),
  "delivery-pooled": createDeliverySchedule("pooled"),
  "delivery-available": createDeliverySchedule("direct", "available"),
  "delivery-available-pooled": createDeliverySchedule("pooled", "available"),
  "delivery-short": {
    hosts: ONE_HOST.slice(0, 3),
    store: "pooled",
    steps: [
      createStep("short-pause", [0], 500, 3_000),
      ...ROLLING_RESTART.slice(0, 3),
      // It comes last, because no durable actor moves for a while afterwards.
      createStep("store-stall", [], 1_500, 1_000),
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

/** @type {Record<string, Schedule>} */
export const SCHEDULES = {
  ...ONE_CORE_SCHEDULES,
  "processes-cores": { ...ONE_CORE_SCHEDULES.processes, coreCount: 2 },
  "moves-cores": { ...ONE_CORE_SCHEDULES.moves, coreCount: 2, hasWitnessedKills: true },
};
