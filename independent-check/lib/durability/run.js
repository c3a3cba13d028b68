// Three nodes save to PostgreSQL, while an operator loses and restores them.
import { setTimeout as sleep } from "node:timers/promises";
import { KEY_FILE } from "../processes.js";
import { CURRENT_DISKS, NODES, PORTS_PER_NODE, listNames } from "./deployment.js";
import { OPERATIONS } from "./operations.js";
import { PhasedRun } from "./phases.js";

/**
 * @import { Phase } from "./checks.js"
 * @import { Command } from "./deployment.js"
 */

const FREEZE_MS = 12_000;
const REFUSAL_MS = 5_000;
const STATE_DIGEST_SQL =
  "SELECT count(*), md5(string_agg(actor::text, '' ORDER BY kind, name)) FROM kinetra_checkpoint_v1 actor WHERE kind NOT LIKE 'kinetra.%'";

export class DurabilityRun extends PhasedRun {
  /**
   * @param {string} directory
   * @param {number} basePort
   * @param {boolean} startsWithOldWire whether the phases before `cluster restart` use wire version 6
   */
  constructor(directory, basePort, startsWithOldWire) {
    super(directory, basePort);
    this.deployment.hasNextWireVersion = !startsWithOldWire;
  }

  async runPhases() {
    await this.deployment.postgres.start();
    await this.deployment.processes.run("key", "generate", KEY_FILE);
    await this.deployment.restartAll("init", { 0: "empty", 1: "empty", 2: "empty" });
    this.writers.start();
    await this.alarms.start();
    await this.runPhase("start", async () => {});
    this.deployment.copyDisks("first");
    for (const actor of ["journal/0", "durable/0"]) {
      for (const point of ["BEFORE_SAVE", "AFTER_SAVE"]) {
        await this.runPhase(`freeze ${actor} ${point}`, () => this.#freezeInHandler(actor, point));
      }
    }
    await this.#runDeploys();
    await this.runPhase("database crash", async () => {
      this.deployment.postgres.crash();
      await sleep(3_000);
      await this.deployment.postgres.start();
    });
    await this.runPhase("database freeze", () => this.deployment.postgres.pause(FREEZE_MS));
    await this.#runCommands();
    for (const [name, operation] of Object.entries(OPERATIONS)) {
      await this.runPhase(name, async (phase) => {
        phase.observations = [];
        for await (const observation of operation(this.deployment, this.writers)) {
          phase.observations.push(observation);
        }
      });
    }
    await this.#runRecoveries();
    await this.readFinalStates();
  }

  async #runCommands() {
    await this.runPhase("cluster drain", async (phase) => {
      phase.isPlanned = true;
      await this.deployment.runClusterCommand("drain", this.deployment.getAddress(1));
      phase.drainStatuses.push(await this.deployment.processes.waitForExit("node-1"));
      this.deployment.startNode(1);
      await this.deployment.waitForPath([1], "/health/ready");
    });
    await this.runPhase("cluster restart", async (phase) => {
      phase.isPlanned = true;
      this.deployment.hasNextWireVersion = true;
      await this.restartByCommand(phase);
    });
    await this.runPhase("cluster upgrade", async (phase) => {
      phase.isPlanned = true;
      await this.deployment.runClusterCommand("upgrade");
    });
    await this.runPhase("immediate restart", async () => {
      await this.deployment.restartNode(0, "SIGKILL");
    });
  }

  async #runRecoveries() {
    const empty = { 0: "empty", 1: "empty", 2: "empty" };
    const otherPort = this.firstBasePort + NODES.length * PORTS_PER_NODE;
    const isTakeover = true;
    /** @type {[string, Command, Record<number, string>, number?, boolean?][]} */
    const steps = [
      ["automatic recovery", "none", CURRENT_DISKS],
      ["recovery of two nodes", "recover", { 0: "current", 1: "current" }],
      ["recovery from an old and an empty disk", "recover", { 0: "empty", 2: "current" }],
      ["restart of all", "recover", CURRENT_DISKS],
      ["refounding on other ports", "init", empty, otherPort, isTakeover],
      ["refounding on the same ports", "init", empty, otherPort, isTakeover],
      [
        "recovery of the first cluster's oldest disks",
        "recover",
        { 0: "first", 1: "first", 2: "first" },
        this.firstBasePort,
        isTakeover,
      ],
    ];
    for (const [name, command, disks, basePort, needsAcceptance] of steps) {
      await this.runPhase(name, async (phase) => {
        await this.deployment.processes.stop(listNames(NODES), "SIGKILL");
        this.writers.isPaused = true;
        if (needsAcceptance) {
          await this.deployment.startAll(disks, basePort);
          phase.observations = await this.#observeRefusal(command);
          const commandArguments = this.deployment.listCommandArguments(command);
          await this.deployment.runClusterCommand(...commandArguments, "--accept-store");
          await this.deployment.waitForPath(NODES, "/health/ready");
        } else {
          await this.deployment.restartAll(command, disks, basePort);
        }
        await sleep(1_000);
        await this.writers.appendInOrder(command);
        this.writers.isPaused = false;
      });
    }
  }

  /**
   * Without `--accept-store`, a cluster refuses the store of another one, and changes no state in it.
   *
   * @param {Command} command
   * @returns {Promise<NonNullable<Phase["observations"]>>}
   */
  async #observeRefusal(command) {
    const deployment = this.deployment;
    const digestBefore = await deployment.postgres.runSql(STATE_DIGEST_SQL);
    const result = await deployment.tryClusterCommand(...deployment.listCommandArguments(command));
    const firstIndex = this.writers.appends.length;
    this.writers.isPaused = false;
    await sleep(REFUSAL_MS);
    this.writers.isPaused = true;
    const readiness = await Promise.all(
      NODES.map((node) => deployment.isOk(node, "/health/ready")),
    );
    const appends = this.writers.appends.slice(firstIndex);
    const answer = appends.find(({ outcome }) => outcome === "ok");
    const status = await deployment.tryClusterCommand("status");
    const digestAfter = await deployment.postgres.runSql(STATE_DIGEST_SQL);
    return [
      // Complete disks recover without the command, which then has nothing to do.
      [command === "recover" || result.exitStatus === 3, result],
      [status.exitStatus === 1 && status.output.includes("kinetra store accept"), status],
      [!readiness.includes(true), { readiness }],
      [appends.length > 0 && !answer, { appendCount: appends.length, answer }],
      [digestBefore === digestAfter, { digestBefore, digestAfter }],
    ];
  }

  async #runDeploys() {
    for (const [name, version] of Object.entries({ deploy: 2, rollback: 1, "second deploy": 2 })) {
      const restartNodes = async (/** @type {Phase} */ phase) => {
        phase.isPlanned = true;
        this.deployment.version = version;
        for (const node of NODES) {
          phase.drainStatuses.push(await this.deployment.restartNode(node, "SIGTERM"));
          await sleep(1_000);
        }
      };
      await this.runPhase(name, restartNodes);
    }
  }

  /**
   * @param {string} actor
   * @param {string} point
   */
  async #freezeInHandler(actor, point) {
    const append = this.writers.append(actor, point);
    await sleep(1_000);
    if (!NODES.some((node) => this.deployment.processes.isFrozen(`node-${node}`))) {
      throw new Error(`no node froze at ${point}`);
    }
    await sleep(FREEZE_MS);
    this.deployment.processes.sendSignal(listNames(NODES), "SIGCONT");
    await append;
    await this.deployment.waitForPath(NODES, "/health/ready");
  }
}
