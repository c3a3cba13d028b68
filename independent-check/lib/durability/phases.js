// The clients and the record that the runs of a `Deployment` share.
import { setTimeout as sleep } from "node:timers/promises";
import { Alarms } from "./alarms.js";
import { CURRENT_DISKS, Deployment, NODES } from "./deployment.js";
import { Writers } from "./writers.js";

/** @import { DurabilityRecord, Phase } from "./checks.js" */

const RESTART_EXIT_STATUS = 75;
const STOPPED_EXIT_STATUS = 3;
const FAILING_ALARM_STOP =
  /^kinetra: \S+ is unhealthy: 1 exceptions, the last in alarm\/failing-\d+: java\.lang\.IllegalStateException: reminder=failing always throws\nThe restart has stopped .*`kinetra cluster restart (?<addresses>[^`]+)`$/m;

/**
 * Returns the addresses that a stopped `cluster restart` has restarted. Throws unless it has
 * stopped at an alarm that always throws, which its guard may do. The guard names only the last
 * exception, so several fail the run.
 *
 * @param {{exitStatus: number, output: string}} result
 */
export function parseStoppedRestart({ exitStatus, output }) {
  const addresses = FAILING_ALARM_STOP.exec(output)?.groups?.addresses;
  if (exitStatus !== STOPPED_EXIT_STATUS || !addresses) {
    throw new Error(`cluster restart failed with exitStatus=${exitStatus}: ${output}`);
  }
  return addresses.split(" ");
}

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
    await Promise.all([this.#runRestartCommands(), ...restarts]);
  }

  /** After a stop at a failing alarm, continues with the remaining nodes and the same guard. */
  async #runRestartCommands() {
    let remaining = NODES.map((node) => this.deployment.getAddress(node));
    let result = await this.deployment.tryClusterCommand("restart");
    while (result.exitStatus !== 0) {
      const restarted = parseStoppedRestart(result);
      console.error(`guard: cluster restart stopped at a failing alarm after ${restarted}`);
      remaining = remaining.filter((address) => !restarted.includes(address));
      if (remaining.length === 0) {
        return;
      }
      result = await this.deployment.tryClusterCommand("restart", ...remaining);
    }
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
