// The `kinetra node` processes with default timers, and the faults applied to them.
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import { DEADLINE_MS, EVICTING_FAULTS } from "./history.js";
import { overloadNode } from "./overload.js";
import { Postgres } from "./postgres.js";
import { APPLICATION_JAR, KEY_FILE, Processes, waitUntilOk } from "./processes.js";
import { getNowMs } from "./record.js";
import { replayRecordings } from "./replay.js";
import { findRouter } from "./routers.js";
import { waitForAgreement } from "./statuses.js";

/**
 * @import { Fault } from "./record.js"
 * @import { Schedule, Step } from "./schedules.js"
 */

export class Cluster {
  /** @type {Fault[]} */
  faults = [];
  /** @type {Step | undefined} */
  activeStep;
  #processes;
  #postgres;
  #boundAddresses;

  /**
   * @param {string} directory
   * @param {number} basePort the first port; each node takes one, and four for each core
   * @param {Schedule} schedule
   */
  constructor(directory, basePort, schedule) {
    this.directory = directory;
    this.schedule = schedule;
    this.nodes = [...schedule.hosts.keys()];
    const udpPortCount = 2 * (schedule.coreCount ?? 1);
    const portsPerNode = 2 * udpPortCount + 1;
    const endpoints = schedule.hosts.map((host, node) => ({
      host,
      bound: basePort + portsPerNode * node,
      advertised: basePort + portsPerNode * node + udpPortCount + 1,
    }));
    this.#boundAddresses = endpoints.map(({ bound }) => `127.0.0.1:${bound}`);
    this.addresses = endpoints.map(({ host, advertised }) => `${host}:${advertised}`);
    this.gateways = endpoints.map(({ bound }) => `127.0.0.1:${bound + udpPortCount}`);
    this.network = new Worker(new URL("network.js", import.meta.url), {
      workerData: { endpoints, udpPortCount },
    });
    this.#processes = new Processes(directory, schedule.hasWitnessedKills);
    this.#postgres = schedule.store && new Postgres(basePort + portsPerNode * this.nodes.length);
  }

  async start() {
    await this.#postgres?.start();
    if (this.schedule.store === "pooled") {
      await this.#postgres?.startPooler();
    }
    await this.#runKeyCommand("generate");
    this.nodes.forEach((node) => this.#startNode(node));
    await this.#waitUntilLive();
    await this.#runClusterCommand("init");
    await this.#waitUntilReady();
  }

  async runFaults() {
    await sleep(3_000);
    for (const node of this.nodes) {
      cpSync(join(this.directory, `data-${node}`), join(this.directory, `old-data-${node}`), {
        recursive: true,
      });
    }
    for (const step of this.schedule.steps) {
      const { concurrentStep, durationMs } = step;
      await Promise.all([
        this.#runFault(step),
        concurrentStep && sleep(durationMs / 4).then(() => this.#runFault(concurrentStep)),
      ]);
    }
  }

  /** Kills the nodes once the moves that are under way have ended, so that their logs stop growing. */
  async stop() {
    await sleep(DEADLINE_MS);
    await this.#processes.stop(
      this.nodes.map((node) => `node-${node}`),
      "SIGKILL",
    );
  }

  replayRecordings() {
    return replayRecordings(
      this.#processes,
      this.nodes.map((node) => `data-${node}/recordings`),
    );
  }

  /** Starts the stopped nodes again, which then know only what the store holds. */
  async restart() {
    this.nodes.forEach((node) => this.#startNode(node));
    await this.#waitUntilReady();
    await waitForAgreement(this.gateways);
  }

  /** @param {Step} step */
  async #runFault(step) {
    const { kind, actor } = step;
    const router = step.targetsRouter ? await findRouter(this.gateways, step.nodes) : undefined;
    const nodes = router ? [router.node] : step.nodes;
    console.error(`fault: ${kind} of nodes ${nodes}`);
    const startMs = getNowMs();
    this.activeStep = step;
    const result = await this.#applyFault({ ...step, nodes });
    this.activeStep = undefined;
    /** @type {Fault} */
    const fault = {
      kind,
      nodes,
      actor,
      startMs,
      endMs: getNowMs(),
      ...result,
      forwardedCount: router?.forwardedCount,
    };
    this.faults.push(fault);
    if (step.omitsRecover) {
      await this.#waitUntilLive();
      fault.liveMs = getNowMs();
    }
    await this.#waitUntilReady();
    fault.readyMs = getNowMs();
    if (this.schedule.store && EVICTING_FAULTS.includes(kind)) {
      await waitForAgreement(this.gateways);
      fault.agreedMs = getNowMs();
    }
    await sleep(step.recoveryMs);
  }

  /**
   * Returns when the fault has ended, with what it has observed.
   *
   * @param {Step} step
   * @returns {Promise<Partial<Fault>>}
   */
  async #applyFault({ kind, nodes, durationMs, disk, omitsRecover }) {
    const nodeNames = nodes.map((node) => `node-${node}`);
    switch (kind) {
      case "short-pause":
      case "long-pause":
        await this.#processes.pause(nodeNames, durationMs);
        break;
      case "overload":
        return {
          overload: await overloadNode(this, nodes[0] ?? 0, durationMs),
        };
      case "store-stall":
        await this.#postgres?.pause(durationMs);
        break;
      case "store-crash":
        this.#postgres?.crash();
        await sleep(durationMs);
        await this.#postgres?.start();
        await this.#postgres?.waitUntilReachable();
        break;
      case "key-rotation":
        for (const subcommand of ["add", "promote", "retire"]) {
          await this.#runKeyCommand(subcommand);
          await sleep(durationMs);
        }
        break;
      case "drain":
      case "kill":
      case "majority-loss": {
        const signal = kind === "drain" ? "SIGTERM" : "SIGKILL";
        const exitStatus = await this.#processes.stop(nodeNames, signal, durationMs);
        nodes.forEach((node) => this.#startNode(node, disk));
        if (kind === "majority-loss" && !omitsRecover) {
          const dead = nodes.map((node) => this.addresses[node]);
          await this.#waitUntilLive();
          await this.#runClusterCommand("recover", `--dead=${dead.join()}`);
        }
        return { exitStatus };
      }
      default:
        this.network.postMessage({ kind, nodes });
        await sleep(durationMs);
        this.network.postMessage(undefined);
    }
    return {};
  }

  /** @param {string} subcommand */
  async #runKeyCommand(subcommand) {
    await this.#processes.run("key", subcommand, KEY_FILE);
  }

  /**
   * @param {string} subcommand
   * @param {string[]} extraOptions
   */
  async #runClusterCommand(subcommand, ...extraOptions) {
    const options = ["--seeds", this.#boundAddresses.join(), "--key-file", KEY_FILE];
    await this.#processes.run("cluster", subcommand, ...options, ...extraOptions);
  }

  /**
   * @param {number} node
   * @param {Step["disk"]} [disk]
   */
  #startNode(node, disk) {
    const dataDirectory = join(this.directory, `data-${node}`);
    if (disk) {
      rmSync(dataDirectory, { recursive: true });
    }
    if (disk === "old") {
      cpSync(join(this.directory, `old-data-${node}`), dataDirectory, { recursive: true });
    }
    const settings = {
      bind: this.#boundAddresses[node],
      advertise: this.addresses[node],
      seeds: this.addresses.join(),
      machine: this.schedule.sharesMachines ? this.schedule.hosts[node] : `machine-${node}`,
      key_file: KEY_FILE,
      data_directory: dataDirectory,
      app: APPLICATION_JAR,
      "gateway.bind": this.gateways[node],
      "config.gateway.development_mode": true,
      "config.gateway.player_request_rate": 10_000,
      ...(this.schedule.forcesRouters && { "config.link.router_threshold": 0 }),
      ...(this.schedule.coreCount && { "config.node.cores": this.schedule.coreCount }),
      "config.ownership.policy": this.schedule.policy ?? "exclusive",
    };
    this.#processes.startNode(`node-${node}`, settings, {
      ...(this.schedule.coreCount && { CHECK_PARALLEL: "1" }),
      ...(this.schedule.hasStreams && { CHECK_STREAMS: "1" }),
      ...(this.#postgres && { CHECK_COURIERS: "1", KINETRA_STORE_URL: this.#postgres.url }),
    });
  }

  async #waitUntilReady() {
    await Promise.all(this.gateways.map((gateway) => waitUntilOk(gateway, "/health/ready")));
  }

  async #waitUntilLive() {
    await Promise.all(this.gateways.map((gateway) => waitUntilOk(gateway, "/health/live")));
  }
}
