// The steps of a run, by name. "NAME:A:B" passes the parameters A and B, as numbers if they are.
import { rmSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { blockSecondCore, dropDatagrams, partitionNodes } from "./network.js";

/** Steps that lose one machine or zone. Each starts with a wait for the loss interval. */
function createLossSteps(faults) {
  const { cluster } = faults;
  const { nodes, database } = cluster;
  return {
    async kill() {
      await faults.killNodes([faults.pickNode()], true);
      await sleep(6000);
    },
    async crash() {
      await faults.killNodes([faults.pickNode()], false);
      await sleep(6000);
    },
    async "empty-restart"() {
      const node = faults.pickNode();
      await faults.killNodes([node]);
      rmSync(node.dataDirectory, { recursive: true });
    },
    freeze: (durationMillis = 9000) => faults.freezeNode(faults.pickNode(), durationMillis),
    async cut(durationMillis = 12_000) {
      faults.cutNodes([faults.pickNode()]);
      await sleep(durationMillis);
    },
    async "cut-core"() {
      const node = faults.pickNode();
      faults.recordLoss("cut of the second core", [node]);
      blockSecondCore(node);
      await sleep(20_000);
    },
    async "zone-crash"() {
      await faults.killNodes(faults.pickZone());
      await sleep(8000);
    },
    async "zone-cut"(durationMillis = 12_000) {
      faults.cutNodes(faults.pickZone());
      await sleep(durationMillis);
    },
    async "zone-split"(durationMillis = 12_000) {
      faults.splitNodes(faults.pickZone());
      await sleep(durationMillis);
    },
    "crash-drain-source": () => faults.crashDuringDrain({ isSourceKilled: true }),
    "crash-drain-other": () => faults.crashDuringDrain({ isSourceKilled: false }),
    async "deploy-crash"(version) {
      const restartNodes = (subset) =>
        faults.runCheckedCommand(`cluster restart ${subset.map((node) => node.address).join(" ")}`);
      cluster.appVersion = version;
      await restartNodes(nodes.slice(0, 2));
      await sleep(2000);
      await faults.killNodes([nodes[faults.getRandomInteger(3)]]);
      await sleep(7000);
      await cluster.startStoppedNodes();
      await restartNodes(nodes.slice(2));
    },
    async "database-outage-crash"() {
      database.crash();
      await sleep(3000);
      await faults.killNodes([faults.pickNode()]);
      await sleep(18_000);
      await database.start();
    },
    async "node-loses-database-crash"() {
      const node = faults.blockDatabaseOfOneNode({ isRejected: true });
      await sleep(9000);
      await faults.killNodes([faults.pickNode(node)]);
      await sleep(20_000);
    },
    /** A positive delay kills one node before the others get SIGTERM, and a negative one afterwards. */
    async "crash-and-full-stop"(delayMillis = 500) {
      const victim = faults.pickNode();
      await Promise.all([
        sleep(Math.max(0, -delayMillis)).then(() => faults.killNodes([victim])),
        faults.stopNodes(faults.getOtherNodes([victim]), () => Math.max(0, delayMillis)),
      ]);
    },
    async "crash-and-sigterm"() {
      const victim = faults.pickNode();
      await faults.killNodes([victim]);
      await sleep(faults.getRandomInteger(4000));
      await faults.stopNodes([faults.pickNode(victim)]);
      await sleep(3000);
    },
    /** The node fails during the change, so it may keep a lease of the former duration. */
    async "set-max-pause-fault"(duration, fault) {
      const node = faults.pickNode();
      const command = cluster.runCommand(`cluster set-max-pause ${duration}`);
      await sleep(300 + faults.getRandomInteger(900));
      if (fault === "freeze") {
        await faults.freezeNode(node, 12_000);
      } else if (fault === "crash") {
        await faults.killNodes([node]);
      } else {
        faults.splitNodes([node]);
        await sleep(12_000);
      }
      await command;
    },
    /** Kills the node with the most actors, apart from the last one, which gets the command. */
    async "crash-then-set-max-pause"(duration, delayMillis = 0) {
      const actorCounts = await Promise.all(nodes.map((node) => cluster.getMetric(node, "actors")));
      const [victim] = nodes
        .slice(0, -1)
        .sort((left, right) => actorCounts[right.index] - actorCounts[left.index]);
      await faults.killNodes([victim]);
      await sleep(delayMillis);
      const { seeds } = cluster;
      cluster.seeds = nodes.at(-1).address;
      await faults.runCheckedCommand(`cluster set-max-pause ${duration}`);
      cluster.seeds = seeds;
      await sleep(14_000);
    },
  };
}

/** Steps that exceed S11's single failure: an announced loss is correct, and any other is not. */
function createGreaterLossSteps(faults) {
  const { cluster } = faults;
  return {
    async "power-cut"(version = cluster.appVersion) {
      cluster.appVersion = version;
      await faults.killNodes(cluster.nodes);
    },
    async "double-crash"(delayMillis = 0) {
      const firstVictim = faults.pickNode();
      await faults.killNodes([firstVictim]);
      await sleep(delayMillis);
      await faults.killNodes([faults.pickNode(firstVictim)]);
      await sleep(7000);
    },
  };
}

/** Steps in which no machine is lost. */
function createOperationSteps(faults) {
  const { cluster } = faults;
  const { nodes, database } = cluster;
  async function runWithoutDatabase(operation) {
    database.crash();
    await sleep(2000);
    await operation();
    await sleep(3000);
    await database.start();
  }
  return {
    steady: (durationSeconds = 15) => sleep(1000 * durationSeconds),
    drain: () => faults.drainCheckedNode(faults.pickNode()),
    async deploy(version) {
      cluster.appVersion = version;
      await faults.runCheckedCommand("cluster restart");
    },
    async "set-cores"(coreCount) {
      cluster.coreCount = coreCount;
      await faults.runCheckedCommand("cluster restart");
    },
    "set-max-pause": (duration) => faults.runCheckedCommand(`cluster set-max-pause ${duration}`),
    async "set-max-pause-first-seed-split"(duration) {
      partitionNodes(nodes.slice(0, 1), nodes.slice(1));
      await sleep(8000);
      await faults.runCheckedCommand(`cluster set-max-pause ${duration}`);
    },
    async "packet-loss"() {
      dropDatagrams(0.04);
      await faults.drainCheckedNode(faults.pickNode());
      await cluster.startStoppedNodes();
      await sleep(5000);
    },
    "zone-stop": () => faults.stopCheckedNodes(faults.pickZone()),
    async "full-stop"(version = cluster.appVersion) {
      await faults.stopCheckedNodes(nodes);
      cluster.appVersion = version;
    },
    "staggered-full-stop": (intervalMillis = 400) =>
      faults.stopNodes(nodes, (node) => intervalMillis * node.index),
    async "database-outage"() {
      database.crash();
      await sleep(15_000);
      await database.start();
      await sleep(3000);
    },
    "database-outage-drain": () => runWithoutDatabase(() => faults.drainNode(faults.pickNode())),
    "database-outage-sigterm": () =>
      runWithoutDatabase(() => faults.stopNodes([faults.pickNode()])),
    async "node-loses-database"() {
      faults.blockDatabaseOfOneNode();
      await sleep(25_000);
    },
    async "node-loses-database-drain"() {
      const node = faults.blockDatabaseOfOneNode();
      await sleep(1000);
      await faults.drainCheckedNode(node);
    },
    /** `delayMillis` delays the SIGTERM of the node without a database. */
    async "node-loses-database-full-stop"(delayMillis = 0, outageMillis = 12_000) {
      const blockedNode = faults.blockDatabaseOfOneNode();
      await sleep(outageMillis);
      await faults.stopCheckedNodes(nodes, (node) => (node === blockedNode ? delayMillis : 0));
    },
  };
}

export function parseSteps(texts, faults) {
  const lossSteps = createLossSteps(faults);
  const greaterLossSteps = createGreaterLossSteps(faults);
  const allSteps = { ...lossSteps, ...greaterLossSteps, ...createOperationSteps(faults) };
  return texts.map((text) => {
    const [name, ...parameters] = text.split(":");
    if (!Object.hasOwn(allSteps, name)) {
      throw new Error(`step=${name} must be one of ${Object.keys(allSteps).join(", ")}`);
    }
    async function run() {
      if (name in lossSteps) {
        await faults.waitForLossInterval();
      }
      await allSteps[name](
        ...parameters.map((value) => (/^-?\d+$/.test(value) ? Number(value) : value)),
      );
    }
    return { name: text, mayLoseState: name in greaterLossSteps, run };
  });
}
