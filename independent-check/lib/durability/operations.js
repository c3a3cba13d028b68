// What an operator is promised about commands, health, stores, and nodes that must stay out.
// Each generator is one phase, and yields whether each of its promises held, with the evidence.
import { setTimeout as sleep } from "node:timers/promises";
import { FAILOVER_MS } from "../history.js";
import { fetchMetricSum } from "../metrics.js";
import { getNowMs } from "../record.js";
import { CURRENT_DISKS, NODES, listNames } from "./deployment.js";
import { OLD_ACTORS } from "./writers.js";

/**
 * @import { Deployment } from "./deployment.js"
 * @import { Writers } from "./writers.js"
 */

const LOCK_MS = 12_000;
const MAX_CONNECTIONS_PER_NODE = 4;
const GRACE_PERIOD_MS = 8_000;

/**
 * Calls a `Ticker`, and adds the index of its host to the result.
 *
 * @param {Deployment} deployment
 * @param {Writers} writers
 * @param {string} name
 */
async function readTicker(deployment, writers, name, gracePeriodMs = 0) {
  const result = await writers.repeatRequest(`ticker/${name}/read`, {
    gracePeriodMs,
    blocks: false,
  });
  return {
    ...result,
    node: NODES.find((node) => deployment.getAddress(node) === result.value.host),
  };
}

/** @type {Record<string, (deployment: Deployment, writers: Writers) => AsyncIterable<[boolean, ...unknown[]]>>} */
export const OPERATIONS = {
  async *commands(deployment) {
    const status = await deployment.tryClusterCommand("status");
    yield [
      status.exitStatus === 0 &&
        NODES.every((node) => status.output.includes(deployment.getAddress(node))),
      status,
    ];
    const top = await deployment.tryClusterCommand("top");
    yield [top.exitStatus === 0 && /journal|durable/.test(top.output), top];
    const init = await deployment.tryClusterCommand("init");
    const afterInit = await deployment.tryClusterCommand("status");
    yield [init.exitStatus === 0 && afterInit.exitStatus === 0, init, afterInit];
  },

  async *"a port or directory in use"(deployment) {
    deployment.startNode(3, { data_directory: deployment.getDisk(0) });
    deployment.startNode(4, { bind: deployment.getAddress(0) });
    for (const name of listNames([3, 4])) {
      const exitStatus = await deployment.processes.waitForExit(name);
      yield [exitStatus === 3, name, { exitStatus }];
    }
  },

  async *"nodes that must stay out"(deployment) {
    const { processes, postgres } = deployment;
    await processes.run("key", "generate", "other.key");
    await postgres.runSql("CREATE DATABASE other");
    const outsiders = [5, 6, 7, 8, 9];
    deployment.startNode(5, { key_file: "other.key" });
    deployment.startNode(6, { cluster_name: "other" });
    deployment.startNode(
      7,
      {},
      { KINETRA_STORE_URL: postgres.url.replace("/postgres?", "/other?") },
    );
    deployment.startNode(8, {}, { CHECK_VERSION: "3" });
    deployment.startNode(9, { "config.wire.max_version": 6 });
    const readyNodes = new Set();
    for (const endMs = getNowMs() + FAILOVER_MS; getNowMs() < endMs; await sleep(100)) {
      for (const node of outsiders) {
        if (await deployment.isOk(node, "/health/ready")) {
          readyNodes.add(node);
        }
      }
    }
    await processes.stop(listNames(outsiders), "SIGKILL");
    yield [readyNodes.size === 0, { readyNodes: [...readyNodes] }];
    yield [
      /durable.*(ids|newFieldCount)/.test(processes.readLog("node-8")),
      "node-8.log must name the kind and the component",
    ];
  },

  async *"locked rows"({ postgres }, writers) {
    const lock = postgres.runSql(
      `BEGIN; SELECT 1 FROM kinetra_checkpoint_v1 WHERE name = '1' FOR UPDATE; SELECT pg_sleep(${LOCK_MS / 1_000}); COMMIT`,
    );
    await sleep(LOCK_MS / 2);
    const firstIndex = writers.appends.length;
    await sleep(LOCK_MS / 3);
    const savedActors = new Set(
      writers.appends
        .slice(firstIndex)
        .filter(({ value }) => value?.isSaved)
        .map(({ actor }) => actor),
    );
    const connectionCount = Number(
      await postgres.runSql(
        "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND application_name <> 'psql'",
      ),
    );
    await lock;
    yield [connectionCount <= MAX_CONNECTIONS_PER_NODE * NODES.length, { connectionCount }];
    for (const actor of OLD_ACTORS) {
      yield [savedActors.has(actor) !== actor.endsWith("/1"), actor];
    }
  },

  async *"database outage"(deployment) {
    deployment.postgres.crash();
    await sleep(FAILOVER_MS);
    for (const node of NODES) {
      const isReady = await deployment.isOk(node, "/health/ready");
      const storeUp = await fetchMetricSum(deployment.getGateway(node), "kinetra_store_up");
      yield [isReady && storeUp === 0, { node, isReady, storeUp }];
    }
    await deployment.postgres.start();
  },

  async *"an actor that cannot move"(deployment, writers) {
    await writers.sendRequest("harmful/immovable/increment", { id: 0 });
    const exitStatuses = [];
    for (const node of NODES) {
      exitStatuses.push(await deployment.restartNode(node, "SIGTERM"));
    }
    const isNamed =
      exitStatuses.includes(3) &&
      deployment.processes.readLog(`node-${exitStatuses.indexOf(3)}`).includes("immovable");
    yield [exitStatuses.toSorted().join() === "0,0,3" && isNamed, { exitStatuses, isNamed }];
  },

  async *"a timer across a pause"(deployment, writers) {
    const { node } = await readTicker(deployment, writers, "paused");
    await deployment.processes.pause(listNames([node]), 1_500);
    await sleep(3_000);
    const { value } = await readTicker(deployment, writers, "paused");
    yield [Math.abs(value.tickCount + value.skippedCount - value.elapsedCount) <= 1, value];
    // The pause has 75 periods, and a burst would run them instead of skipping them.
    yield [value.skippedCount >= 70, value];
  },

  async *"a grace period"(deployment, writers) {
    const before = await readTicker(deployment, writers, "finishing", GRACE_PERIOD_MS);
    const restart = deployment.restartNode(before.node, "SIGTERM");
    await sleep(GRACE_PERIOD_MS - 2_000);
    const during = await writers.repeatRequest("ticker/finishing");
    const exitStatus = await restart;
    yield [
      during.fencing_token === before.fencing_token && exitStatus === 0,
      before,
      during,
      { exitStatus },
    ];
  },

  async *"an actor that blocks the data loop"(deployment, writers) {
    const { node } = await readTicker(deployment, writers, "blocking");
    const blockActor = () =>
      writers.sendRequest("ticker/blocking/read", { gracePeriodMs: 0, blocks: true });
    const timer = setInterval(blockActor, 100);
    const exit = deployment.processes.waitForExit(`node-${node}`);
    const exitStatus = await Promise.race([exit, sleep(FAILOVER_MS)]);
    await sleep(FAILOVER_MS);
    clearInterval(timer);
    yield [exitStatus === 3, { exitStatus }];
    for (const other of NODES.filter((index) => index !== node)) {
      yield [await deployment.isOk(other, "/health/ready"), { other }];
    }
    await deployment.restartNode(node, "SIGKILL");
    const result = await blockActor();
    yield [result.reason === "quarantined", result];
  },

  async *"a deploy of misread types"(deployment) {
    // As a supervisor does, after the release was installed on the first node.
    const restart = deployment.processes
      .waitForExit("node-0")
      .then(() => deployment.startNode(0, {}, { CHECK_VERSION: "3" }));
    const result = await deployment.tryClusterCommand(
      "restart",
      ...NODES.map((node) => deployment.getAddress(node)),
    );
    await restart;
    yield [result.exitStatus === 3 && result.output.includes("durable"), result];
    for (const node of NODES) {
      yield [(await deployment.isOk(node, "/health/ready")) === (node !== 0), { node }];
    }
    await deployment.restartNode(0, "SIGKILL");
  },

  async *"a release that cannot read the states"(deployment, writers) {
    const { version } = deployment;
    deployment.version = 3;
    await deployment.restartAll("none", CURRENT_DISKS);
    await sleep(FAILOVER_MS / 2);
    const result = await writers.sendRequest("durable/0/append", { id: 0, freeze: "NEVER" });
    yield [result.reason === "start_failed", result];
    deployment.version = version;
    await deployment.restartAll("none", CURRENT_DISKS);
  },

  async *"a lost majority"(deployment, writers) {
    await deployment.processes.stop(listNames([1, 2]), "SIGKILL", FAILOVER_MS);
    const firstIndex = writers.appends.length;
    const status = await deployment.tryClusterCommand("status");
    yield [status.exitStatus === 1 && status.output.includes(deployment.getAddress(2)), status];
    yield [await deployment.isOk(0, "/health/live"), "the survivor must be live"];
    yield [!(await deployment.isOk(0, "/health/ready")), "the survivor must not be ready"];
    const answer = writers.appends.slice(firstIndex).find(({ outcome }) => outcome === "ok");
    yield [!answer, answer];
    await deployment.processes.stop(listNames([0]), "SIGKILL");
    const silence = await deployment.tryClusterCommand("status");
    yield [silence.exitStatus === 3, silence];
    await deployment.restartAll("none", CURRENT_DISKS);
  },
};
