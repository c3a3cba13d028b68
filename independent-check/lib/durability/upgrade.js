// Upgrades a loaded cluster of the previous release by the changelog's steps, with rollbacks.
// The application is compiled against the previous release throughout.
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { CURRENT_RELEASE, KEY_FILE, PREVIOUS_RELEASE } from "../processes.js";
import { NODES, listNames } from "./deployment.js";
import { PhasedRun } from "./phases.js";

/** @import { Phase } from "./checks.js" */

const COUNTER_COUNT = 30;
const COUNTER_PAUSE_MS = 100;

export class UpgradeRun extends PhasedRun {
  #usesSqlite;
  #isCounting = true;

  /**
   * @param {string} directory
   * @param {number} basePort
   * @param {boolean} usesSqlite
   */
  constructor(directory, basePort, usesSqlite) {
    super(directory, basePort);
    this.#usesSqlite = usesSqlite;
    this.deployment.version = 2;
    this.deployment.applicationJar = join(PREVIOUS_RELEASE, "application.jar");
    this.deployment.processes.release = PREVIOUS_RELEASE;
    if (usesSqlite) {
      this.deployment.storeUrl = `jdbc:sqlite:${join(directory, "store.db")}`;
    }
  }

  async runPhases() {
    if (!this.#usesSqlite) {
      await this.deployment.postgres.start();
    }
    await this.deployment.processes.run("key", "generate", KEY_FILE);
    await this.deployment.restartAll("init", { 0: "empty", 1: "empty", 2: "empty" });
    this.writers.start();
    await this.alarms.start();
    await this.runPhase("start", async () => {});
    await this.#stopAndStartAll("full stop into this release", CURRENT_RELEASE);
    await this.#stopAndStartAll("full stop into the previous release", PREVIOUS_RELEASE);

    const counters = Array.from({ length: COUNTER_COUNT }, (_, index) => this.#countUp(index));
    await this.#deploy("deploy", CURRENT_RELEASE);
    await this.#deploy("rollback", PREVIOUS_RELEASE);
    await this.#deploy("second deploy", CURRENT_RELEASE);
    await this.runPhase("cluster upgrade", async (phase) => {
      phase.isPlanned = true;
      await this.deployment.runClusterCommand("upgrade");
    });
    await this.runPhase("restart after the upgrade", async (phase) => {
      phase.isPlanned = true;
      await this.restartByCommand(phase);
      this.#isCounting = false;
      phase.observations = (await Promise.all(counters)).flat();
    });
    await this.runPhase("late rollback", (phase) => this.#observeLateRollback(phase));
    await this.readFinalStates();
  }

  /**
   * @param {string} name
   * @param {string} release
   */
  #deploy(name, release) {
    return this.runPhase(name, async (phase) => {
      phase.isPlanned = true;
      this.deployment.processes.release = release;
      await this.restartByCommand(phase);
    });
  }

  /**
   * @param {string} name
   * @param {string} release
   */
  #stopAndStartAll(name, release) {
    return this.runPhase(name, async () => {
      await this.deployment.processes.stop(listNames(NODES), "SIGTERM");
      this.deployment.processes.release = release;
      NODES.forEach((node) => this.deployment.startNode(node));
      await this.deployment.waitForPath(NODES, "/health/ready");
    });
  }

  /**
   * Calls an actor whose state is only in memory. Each reply must continue the previous one.
   *
   * @param {number} index
   * @returns {Promise<NonNullable<Phase["observations"]>>}
   */
  async #countUp(index) {
    /** @type {NonNullable<Phase["observations"]>} */
    const observations = [];
    let count = 0;
    let disconnectedCount = 0;
    for (; this.#isCounting; await sleep(COUNTER_PAUSE_MS)) {
      const result = await this.writers.sendRequest(`counter/${index}/increment`, { id: 0 });
      if (result.outcome === "ok") {
        const increase = result.value.count - count;
        const isHeld = increase >= 1 && increase <= 1 + disconnectedCount;
        observations.push([isHeld, { index, count, disconnectedCount, result }]);
        count = result.value.count;
        disconnectedCount = 0;
      } else if (result.outcome === "disconnected") {
        disconnectedCount++;
      } else {
        observations.push([result.outcome === "refused", { index, result }]);
      }
    }
    return [...observations, [count > 0, { index, count }]];
  }

  /**
   * After `cluster upgrade`, the previous release must refuse a data directory.
   *
   * @param {Phase} phase
   */
  async #observeLateRollback(phase) {
    const { processes } = this.deployment;
    await processes.stop(listNames([0]), "SIGTERM");
    processes.release = PREVIOUS_RELEASE;
    this.deployment.startNode(0);
    const exitStatus = await Promise.race([processes.waitForExit("node-0"), sleep(30_000)]);
    phase.observations = [[Boolean(exitStatus), { exitStatus }]];
    processes.release = CURRENT_RELEASE;
    await this.deployment.restartNode(0, "SIGKILL");
  }
}
