// The clients and the record that the runs of a `Deployment` share.
import { setTimeout as sleep } from "node:timers/promises";
import { Alarms } from "./alarms.js";
import { CURRENT_DISKS, Deployment, NODES } from "./deployment.js";
import { Writers } from "./writers.js";

/** @import { DurabilityRecord, Phase } from "./checks.js" */

const RESTART_EXIT_STATUS = 75;

export class PhasedRun {
  writers = new Writers();
  alarms = new Alarms(this.writers);

  /** @type {Phase[]} */
  #phases = [];
  /** @type {DurabilityRecord["finalStates"]} */
  #finalStates = {};

  /**
   * @param {string} directory
   * @param {number} basePort the first of 31 ports
   */
  constructor(directory, basePort) {
    this.firstBasePort = basePort;
    this.deployment = new Deployment(directory, basePort, this.writers);
  }

  /** @returns {DurabilityRecord} */
  getRecord() {
    return {
      appends: this.writers.appends,
      phases: this.#phases,
      finalStates: this.#finalStates,
      reminders: this.alarms.reminders,
    };
  }

  /**
   * @param {string} name
   * @param {(phase: Phase) => Promise<void>} action
   */
  async runPhase(name, action) {
    console.error(`phase: ${name}`);
    /** @type {Phase} */
    const phase = { name, isPlanned: false, silentActors: [], drainStatuses: [] };
    this.writers.phase = this.#phases.push(phase) - 1;
    await action(phase);
    const stoppedActors = this.alarms.findStoppedActors();
    phase.silentActors = await this.writers.findSilentActors(this.deployment.version);
    phase.stoppedActors = await stoppedActors;
    // The next phase's fault may end requests that are still pending.
    this.writers.phase = -1;
    await sleep(2_500);
  }

  /**
   * Runs `cluster restart`, and starts each node that exits again, as a supervisor does.
   *
   * @param {Phase} phase
   */
  async restartByCommand(phase) {
    const restarts = NODES.map(async (node) => {
      const exitStatus = await this.deployment.processes.waitForExit(`node-${node}`);
      phase.drainStatuses.push(exitStatus === RESTART_EXIT_STATUS ? 0 : exitStatus || null);
      this.deployment.startNode(node);
    });
    await Promise.all([this.deployment.runClusterCommand("restart"), ...restarts]);
  }

  /** Stops the clients, and reads every state from restarted nodes. */
  async readFinalStates() {
    await this.alarms.stop();
    await this.writers.stop();
    await this.deployment.restartAll("recover", CURRENT_DISKS);
    this.#finalStates = await this.writers.readStates();
    await this.alarms.readStates();
  }
}
