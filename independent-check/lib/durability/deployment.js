// Three nodes and their PostgreSQL server, as an operator controls them.
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { Postgres } from "../postgres.js";
import { APPLICATION_JAR, KEY_FILE, Processes, isOk, waitUntilOk } from "../processes.js";

/** @typedef {"init" | "recover" | "none"} Command what the operator runs after a restart of all nodes */

export const NODES = [0, 1, 2];
export const PORTS_PER_NODE = 3;
export const CURRENT_DISKS = { 0: "current", 1: "current", 2: "current" };

/** @param {number[]} nodes */
export const listNames = (nodes) => nodes.map((node) => `node-${node}`);

export class Deployment {
  version = 1;
  /** False sets `wire.max_version` to 6; all other settings but `gateway.development_mode` are the defaults. */
  hasNextWireVersion = true;
  applicationJar = APPLICATION_JAR;
  #directory;
  #firstBasePort;
  #basePort;
  #writers;

  /**
   * @param {string} directory
   * @param {number} basePort the first of 31 ports
   * @param {{gateways: string[]}} writers which are told of the running nodes' gateways
   */
  constructor(directory, basePort, writers) {
    this.#directory = directory;
    this.#firstBasePort = basePort;
    this.#basePort = basePort;
    this.#writers = writers;
    this.processes = new Processes(directory);
    this.postgres = new Postgres(basePort + 30);
    this.storeUrl = this.postgres.url;
  }

  /**
   * Returns the old process's exit status once the new one is ready.
   *
   * @param {number} node
   * @param {NodeJS.Signals} signal
   */
  async restartNode(node, signal) {
    const exitStatus = await this.processes.stop(listNames([node]), signal);
    this.startNode(node);
    await this.waitForPath([node], "/health/ready");
    return exitStatus;
  }

  /**
   * Kills every node and starts those in `disks`, each on its current disk, an empty one or a copy.
   *
   * @param {Command} command
   * @param {Record<number, string>} disks
   */
  async restartAll(command, disks, basePort = this.#firstBasePort) {
    const nodes = await this.startAll(disks, basePort);
    if (command !== "none") {
      await this.runClusterCommand(...this.listCommandArguments(command));
    }
    await this.waitForPath(nodes, "/health/ready");
  }

  /**
   * The part of `restartAll` before the command. Returns the nodes, which are live.
   *
   * @param {Record<number, string>} disks
   */
  async startAll(disks, basePort = this.#firstBasePort) {
    await this.processes.stop(listNames(NODES), "SIGKILL");
    this.#basePort = basePort;
    const nodes = NODES.filter((node) => node in disks);
    for (const node of nodes) {
      if (disks[node] !== "current") {
        rmSync(this.getDisk(node), { recursive: true, force: true });
      }
      if (disks[node] !== "current" && disks[node] !== "empty") {
        cpSync(this.getDisk(node, disks[node]), this.getDisk(node), { recursive: true });
      }
      this.startNode(node);
    }
    this.#writers.gateways = nodes.map((node) => this.getGateway(node));
    await this.waitForPath(nodes, "/health/live");
    return nodes;
  }

  /** @param {Command} command */
  listCommandArguments(command) {
    // Every earlier process was killed, and any address may have had another disk.
    const deadOptions = NODES.map((node) => `--dead=${this.getAddress(node)}`);
    return command === "recover" ? [command, ...deadOptions] : [command];
  }

  /** @param {string[]} commandArguments */
  async runClusterCommand(...commandArguments) {
    const options = ["--seeds", this.#listSeeds(), "--key-file", KEY_FILE];
    return this.processes.run("cluster", ...commandArguments, ...options);
  }

  /**
   * @param {string[]} commandArguments
   * @returns {Promise<{exitStatus: number, output: string}>}
   */
  async tryClusterCommand(...commandArguments) {
    const {
      code = 0,
      stdout,
      stderr,
    } = await this.runClusterCommand(...commandArguments).catch((error) => error);
    return { exitStatus: code, output: stdout + stderr };
  }

  /** @param {string} label */
  copyDisks(label) {
    NODES.forEach((node) =>
      cpSync(this.getDisk(node), this.getDisk(node, label), { recursive: true }),
    );
  }

  /** @param {number} node */
  getDisk(node, label = "data") {
    return join(this.#directory, `${label}-${node}`);
  }

  /** @param {number} node */
  getAddress(node, portOffset = 0) {
    return `127.0.0.1:${this.#basePort + PORTS_PER_NODE * node + portOffset}`;
  }

  /** @param {number} node */
  getGateway(node) {
    return this.getAddress(node, 2);
  }

  /**
   * @param {number} node
   * @param {string} path
   */
  isOk(node, path) {
    return isOk(this.getGateway(node), path);
  }

  #listSeeds() {
    return NODES.map((node) => this.getAddress(node)).join();
  }

  /** @param {number} node */
  startNode(node, otherSettings = {}, otherVariables = {}) {
    const settings = {
      bind: this.getAddress(node),
      seeds: this.#listSeeds(),
      key_file: KEY_FILE,
      data_directory: this.getDisk(node),
      app: this.applicationJar,
      "gateway.bind": this.getGateway(node),
      "config.gateway.development_mode": true,
      ...(!this.hasNextWireVersion && { "config.wire.max_version": 6 }),
    };
    const variables = { KINETRA_STORE_URL: this.storeUrl, CHECK_VERSION: `${this.version}` };
    this.processes.startNode(
      `node-${node}`,
      { ...settings, ...otherSettings },
      { ...variables, ...otherVariables },
    );
  }

  /**
   * @param {number[]} nodes
   * @param {string} path
   */
  async waitForPath(nodes, path) {
    await Promise.all(nodes.map((node) => waitUntilOk(this.getGateway(node), path)));
  }
}
