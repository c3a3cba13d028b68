// Three nodes with the default settings save to PostgreSQL, while an operator loses and restores them.
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { APPLICATION_JAR, KEY_FILE, Processes, waitUntilOk } from "../processes.js";
import { Alarms } from "./alarms.js";
import { Postgres } from "../postgres.js";
import { Writers } from "./writers.js";

/** @import { DurabilityRecord, Phase } from "./checks.js" */

/** @typedef {"init" | "recover" | "none"} Command what the operator runs after a restart of all nodes */

const NODES = [0, 1, 2];
const PORTS_PER_NODE = 3;
const FREEZE_MS = 12_000;
const RESTART_EXIT_STATUS = 75;

/** @param {number[]} nodes */
const listNames = (nodes) => nodes.map((node) => `node-${node}`);

export class DurabilityRun {
  #directory;
  #firstBasePort;
  #basePort;
  #processes;
  #postgres;
  #writers = new Writers();
  #alarms = new Alarms(this.#writers);
  #version = 1;
  #hasNextWireVersion = false;
  /** @type {Phase[]} */
  #phases = [];
  /** @type {DurabilityRecord["finalStates"]} */
  #finalStates = {};

  /**
   * @param {string} directory
   * @param {number} basePort the first of 19 ports
   */
  constructor(directory, basePort) {
    this.#directory = directory;
    this.#firstBasePort = basePort;
    this.#basePort = basePort;
    this.#processes = new Processes(directory);
    this.#postgres = new Postgres(basePort + 18);
  }

  /** @returns {DurabilityRecord} */
  getRecord() {
    return {
      appends: this.#writers.appends,
      phases: this.#phases,
      finalStates: this.#finalStates,
      reminders: this.#alarms.reminders,
    };
  }

  async runPhases() {
    await this.#postgres.start();
    await this.#processes.run("key", "generate", KEY_FILE);
    await this.#restartAll("init", { 0: "empty", 1: "empty", 2: "empty" });
    this.#writers.start();
    await this.#alarms.start();
    await this.#runPhase("start", async () => {});
    this.#copyDisks("first");
    for (const actor of ["journal/0", "durable/0"]) {
      for (const point of ["BEFORE_SAVE", "AFTER_SAVE"]) {
        await this.#runPhase(`freeze ${actor} ${point}`, () => this.#freezeInHandler(actor, point));
      }
    }
    await this.#runDeploys();
    await this.#runPhase("database crash", async () => {
      this.#postgres.crash();
      await sleep(3_000);
      await this.#postgres.start();
    });
    await this.#runPhase("database freeze", () => this.#postgres.pause(FREEZE_MS));
    await this.#runCommands();
    await this.#runRecoveries();
    await this.#alarms.stop();
    await this.#writers.stop();
    await this.#restartAll("recover", { 0: "current", 1: "current", 2: "current" });
    this.#finalStates = await this.#writers.readStates();
    await this.#alarms.readStates();
  }

  async #runCommands() {
    await this.#runPhase("cluster drain", async (phase) => {
      phase.isPlanned = true;
      await this.#runClusterCommand("drain", this.#getAddress(1));
      phase.drainStatuses.push(await this.#processes.waitForExit("node-1"));
      this.#startNode(1);
      await this.#waitForPath([1], "/health/ready");
    });
    await this.#runPhase("cluster restart", async (phase) => {
      phase.isPlanned = true;
      this.#hasNextWireVersion = true;
      // As a supervisor does.
      const restarts = NODES.map(async (node) => {
        const exitStatus = await this.#processes.waitForExit(`node-${node}`);
        phase.drainStatuses.push(exitStatus === RESTART_EXIT_STATUS ? 0 : exitStatus || null);
        this.#startNode(node);
      });
      await Promise.all([this.#runClusterCommand("restart"), ...restarts]);
    });
    await this.#runPhase("cluster upgrade", async (phase) => {
      phase.isPlanned = true;
      await this.#runClusterCommand("upgrade");
    });
    await this.#runPhase("immediate restart", async () => {
      await this.#processes.stop(listNames([0]), "SIGKILL");
      this.#startNode(0);
      await this.#waitForPath([0], "/health/ready");
    });
  }

  async #runRecoveries() {
    const current = { 0: "current", 1: "current", 2: "current" };
    const empty = { 0: "empty", 1: "empty", 2: "empty" };
    const otherPort = this.#firstBasePort + NODES.length * PORTS_PER_NODE;
    /** @type {[string, Command, Record<number, string>, number?][]} */
    const steps = [
      ["automatic recovery", "none", current],
      ["recovery of two nodes", "recover", { 0: "current", 1: "current" }],
      ["recovery from an old and an empty disk", "recover", { 0: "empty", 2: "current" }],
      ["restart of all", "recover", current],
      ["refounding on other ports", "init", empty, otherPort],
      ["refounding on the same ports", "init", empty, otherPort],
      [
        "recovery of the first cluster's oldest disks",
        "recover",
        { 0: "first", 1: "first", 2: "first" },
      ],
    ];
    for (const [name, command, disks, basePort] of steps) {
      await this.#runPhase(name, async () => {
        await this.#processes.stop(listNames(NODES), "SIGKILL");
        this.#writers.isPaused = true;
        await this.#restartAll(command, disks, basePort);
        await sleep(1_000);
        await this.#writers.appendInOrder(command);
        this.#writers.isPaused = false;
      });
    }
  }

  async #runDeploys() {
    for (const [name, version] of Object.entries({ deploy: 2, rollback: 1, "second deploy": 2 })) {
      const restartNodes = async (/** @type {Phase} */ phase) => {
        phase.isPlanned = true;
        this.#version = version;
        for (const node of NODES) {
          phase.drainStatuses.push(await this.#processes.stop(listNames([node]), "SIGTERM"));
          this.#startNode(node);
          await this.#waitForPath([node], "/health/ready");
          await sleep(1_000);
        }
      };
      await this.#runPhase(name, restartNodes);
    }
  }

  /**
   * @param {string} name
   * @param {(phase: Phase) => Promise<void>} action
   */
  async #runPhase(name, action) {
    console.error(`phase: ${name}`);
    /** @type {Phase} */
    const phase = { name, isPlanned: false, silentActors: [], drainStatuses: [] };
    this.#writers.phase = this.#phases.push(phase) - 1;
    await action(phase);
    const stoppedActors = this.#alarms.findStoppedActors();
    phase.silentActors = await this.#writers.findSilentActors(this.#version);
    phase.stoppedActors = await stoppedActors;
    // The next phase's fault may end requests that are still pending.
    this.#writers.phase = -1;
    await sleep(2_500);
  }

  /**
   * @param {string} actor
   * @param {string} point
   */
  async #freezeInHandler(actor, point) {
    const append = this.#writers.append(actor, point);
    await sleep(1_000);
    if (!NODES.some((node) => this.#processes.isFrozen(`node-${node}`))) {
      throw new Error(`no node froze at ${point}`);
    }
    await sleep(FREEZE_MS);
    this.#processes.sendSignal(listNames(NODES), "SIGCONT");
    await append;
    await this.#waitForPath(NODES, "/health/ready");
  }

  /**
   * Kills every node and starts those in `disks`, each on its current disk, an empty one or a copy.
   *
   * @param {Command} command
   * @param {Record<number, string>} disks
   */
  async #restartAll(command, disks, basePort = this.#firstBasePort) {
    await this.#processes.stop(listNames(NODES), "SIGKILL");
    this.#basePort = basePort;
    const nodes = NODES.filter((node) => node in disks);
    for (const node of nodes) {
      if (disks[node] !== "current") {
        rmSync(this.#getDisk(node), { recursive: true, force: true });
      }
      if (disks[node] !== "current" && disks[node] !== "empty") {
        cpSync(this.#getDisk(node, disks[node]), this.#getDisk(node), { recursive: true });
      }
      this.#startNode(node);
    }
    this.#writers.gateways = nodes.map((node) => this.#getAddress(node, 2));
    await this.#waitForPath(nodes, "/health/live");
    if (command !== "none") {
      await this.#runClusterCommand(command);
    }
    await this.#waitForPath(nodes, "/health/ready");
  }

  /** @param {string[]} commandArguments */
  async #runClusterCommand(...commandArguments) {
    const options = ["--seeds", this.#listSeeds(), "--key-file", KEY_FILE];
    await this.#processes.run("cluster", ...commandArguments, ...options);
  }

  /** @param {string} label */
  #copyDisks(label) {
    NODES.forEach((node) =>
      cpSync(this.#getDisk(node), this.#getDisk(node, label), { recursive: true }),
    );
  }

  /** @param {number} node */
  #getDisk(node, label = "data") {
    return join(this.#directory, `${label}-${node}`);
  }

  /** @param {number} node */
  #getAddress(node, portOffset = 0) {
    return `127.0.0.1:${this.#basePort + PORTS_PER_NODE * node + portOffset}`;
  }

  #listSeeds() {
    return NODES.map((node) => this.#getAddress(node)).join();
  }

  /** @param {number} node */
  #startNode(node) {
    const settings = {
      bind: this.#getAddress(node),
      seeds: this.#listSeeds(),
      key_file: KEY_FILE,
      data_directory: this.#getDisk(node),
      app: APPLICATION_JAR,
      "gateway.bind": this.#getAddress(node, 2),
      ...(this.#hasNextWireVersion && { "config.wire.max_version": 5 }),
    };
    const variables = { KINETRA_STORE_URL: this.#postgres.url, CHECK_VERSION: `${this.#version}` };
    this.#processes.startNode(`node-${node}`, settings, variables);
  }

  /**
   * @param {number[]} nodes
   * @param {string} path
   */
  async #waitForPath(nodes, path) {
    await Promise.all(nodes.map((node) => waitUntilOk(this.#getAddress(node, 2), path)));
  }
}
