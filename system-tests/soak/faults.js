// The faults and operations from which steps.js builds its steps.
import { setTimeout as sleep } from "node:timers/promises";
import { killWitness } from "../../independent-check/lib/processes.js";
import { blockClients, blockDatabase, partitionNodes } from "./network.js";

export class Faults {
  #options;
  #checker;
  #log;
  #randomState;
  #lastLossTime = 0;

  constructor(options, cluster, checker, log) {
    this.cluster = cluster;
    this.#options = options;
    this.#checker = checker;
    this.#log = log;
    this.#randomState = options.seed;
  }

  getRandomInteger(bound) {
    this.#randomState = (Math.imul(this.#randomState, 1664525) + 1013904223) >>> 0;
    return Math.floor((this.#randomState / 2 ** 32) * bound);
  }

  getOtherNodes(nodes) {
    return this.cluster.nodes.filter((node) => !nodes.includes(node));
  }

  pickNode(excludedNode) {
    const candidates = this.getOtherNodes([excludedNode, ...this.cluster.longLivedNodes]);
    return candidates[this.getRandomInteger(candidates.length)];
  }

  pickZone() {
    const { zone } = this.pickNode();
    return this.cluster.nodes.filter((node) => node.zone === zone);
  }

  /** S11 covers a further loss only 60 s after the previous one. */
  waitForLossInterval() {
    return sleep(Math.max(0, this.#lastLossTime + 1000 * this.#options.lossInterval - Date.now()));
  }

  recordLoss(action, nodes) {
    this.#lastLossTime = Date.now();
    this.#log(`  ${action}: nodes=${nodes.map((node) => node.index)}`);
  }

  /** A silent kill also kills the exit witness, so the cluster must wait for the node's lease. */
  killNodes(nodes, isWitnessed = this.#options.witnessed) {
    this.recordLoss(isWitnessed ? "witnessed kill" : "silent kill", nodes);
    return Promise.all(
      nodes.map((node) => {
        if (!isWitnessed) {
          killWitness(node.process);
        }
        return this.cluster.stopNode(node, "SIGKILL");
      }),
    );
  }

  async freezeNode(node, durationMillis) {
    this.recordLoss("freeze", [node]);
    node.process?.kill("SIGSTOP");
    await sleep(durationMillis);
    node.process?.kill("SIGCONT");
  }

  /** The nodes keep their clients and the database. */
  splitNodes(nodes) {
    this.recordLoss("split", nodes);
    partitionNodes(nodes, this.getOtherNodes(nodes));
  }

  cutNodes(nodes) {
    this.recordLoss("cut", nodes);
    partitionNodes(nodes, this.getOtherNodes(nodes));
    for (const node of nodes) {
      blockClients(node);
      blockDatabase(node);
    }
  }

  /** Returns the node that has lost the database. */
  blockDatabaseOfOneNode(options) {
    const node = this.pickNode();
    this.#log(`  database blocked: node=${node.index}`);
    blockDatabase(node, options);
    return node;
  }

  async runCheckedCommand(command) {
    this.#checker.checkCommand(command, await this.cluster.runCommand(command));
  }

  /** Resolves to the command's exit status. */
  async drainNode(node) {
    node.isStopExpected = true;
    const status = await this.cluster.runCommand(`cluster drain ${node.address}`);
    if (status === 0) {
      await node.exited;
    }
    return status;
  }

  async drainCheckedNode(node) {
    this.#checker.checkCommand(`cluster drain ${node.address}`, await this.drainNode(node));
  }

  /** Sends SIGTERM, and resolves to the exit statuses. */
  stopNodes(nodes, getDelayMillis = () => 0) {
    return Promise.all(
      nodes.map(async (node) => {
        await sleep(getDelayMillis(node));
        return this.cluster.stopNode(node, "SIGTERM");
      }),
    );
  }

  async stopCheckedNodes(nodes, getDelayMillis) {
    this.#checker.checkGracefulStop(await this.stopNodes(nodes, getDelayMillis));
  }

  async crashDuringDrain({ isSourceKilled }) {
    const source = this.pickNode();
    const victim = isSourceKilled ? source : this.pickNode(source);
    const drain = this.drainNode(source);
    for (
      let attempt = 0;
      attempt < 2000 && (await this.cluster.isHealthy(source, "ready"));
      attempt++
    ) {
      await sleep(5);
    }
    await sleep(this.getRandomInteger(150));
    await this.killNodes([victim]);
    await drain;
    await sleep(6000);
  }
}
