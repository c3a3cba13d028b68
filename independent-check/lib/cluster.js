// Five `kinetra node` processes with default timers, their bundlers, and the faults applied to them.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, cpSync, openSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { getNowMs } from "./record.js";
import { NODES } from "./schedules.js";

/**
 * @import { Fault } from "./record.js"
 * @import { Schedule, Step } from "./schedules.js"
 */

const DISTRIBUTION = fileURLToPath(new URL("../target/live", import.meta.url));
const LAUNCHER = join(DISTRIBUTION, "kinetra");
const JAVA_OPTS = "-XX:+UseSerialGC -Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1";
const READY_TIMEOUT_MS = 60_000;
const PORTS_PER_NODE = 5;
const KEY_FILE = "cluster.key";

export class Cluster {
  /** @type {Fault[]} */
  faults = [];
  /** @type {Fault["kind"] | undefined} */
  activeFaultKind;
  /** @type {Map<string, {child: import("node:child_process").ChildProcess, exit: Promise<any[]>}>} */
  #processes = new Map();
  #bundleCounts = new Int32Array(
    new SharedArrayBuffer(NODES.length * Int32Array.BYTES_PER_ELEMENT),
  );

  /**
   * @param {string} directory
   * @param {number} basePort the first of 26 ports
   * @param {Schedule} schedule
   */
  constructor(directory, basePort, schedule) {
    this.directory = directory;
    this.basePort = basePort;
    this.schedule = schedule;
    this.bundlerPort = schedule.hasBundlers ? basePort + PORTS_PER_NODE * NODES.length : undefined;
    const endpoints = schedule.hosts.map((host, node) => ({
      host,
      bound: basePort + PORTS_PER_NODE * node,
      advertised: basePort + PORTS_PER_NODE * node + 3,
    }));
    this.addresses = endpoints.map(({ host, advertised }) => `${host}:${advertised}`);
    this.gateways = endpoints.map(({ bound }) => `127.0.0.1:${bound + 2}`);
    this.network = new Worker(new URL("network.js", import.meta.url), {
      workerData: { endpoints, bundlerPort: this.bundlerPort, bundleCounts: this.#bundleCounts },
    });
    process.on("exit", () => this.#processes.forEach(({ child }) => child.kill("SIGKILL")));
  }

  async start() {
    await this.#runKeyCommand("generate");
    this.#listBundlerHosts(NODES).forEach((host) => this.#startBundler(host));
    NODES.forEach((node) => this.#startNode(node));
    await Promise.all(NODES.map((node) => this.#waitUntilOk(node, "/health/live")));
    await this.#runClusterCommand("init");
    await this.#waitUntilReady();
  }

  async runFaults() {
    await sleep(3_000);
    for (const node of NODES) {
      cpSync(join(this.directory, `data-${node}`), join(this.directory, `old-data-${node}`), {
        recursive: true,
      });
    }
    for (const step of this.schedule.steps) {
      await this.#runFault(step);
    }
  }

  /** @param {Step} step */
  async #runFault(step) {
    const { kind, nodes } = step;
    console.error(`fault: ${kind} of nodes ${nodes}`);
    const startMs = getNowMs();
    this.activeFaultKind = kind;
    const exitStatus = await this.#applyFault(step);
    this.activeFaultKind = undefined;
    /** @type {Fault} */
    const fault = { kind, nodes, startMs, endMs: getNowMs(), exitStatus };
    this.faults.push(fault);
    await this.#waitUntilReady();
    fault.readyMs = getNowMs();
    await sleep(step.recoveryMs / 2);
    this.#bundleCounts.fill(0);
    await sleep(step.recoveryMs / 2);
    if (this.bundlerPort && step.recoveryMs > 0) {
      fault.bundleCounts = [...this.#bundleCounts];
    }
  }

  /**
   * Returns when the fault has ended, with the exit status of a node that it stopped.
   *
   * @param {Step} step
   * @returns {Promise<number | null | undefined>}
   */
  async #applyFault({ kind, nodes, durationMs, disk }) {
    const nodeNames = nodes.map((node) => `node-${node}`);
    const hosts = this.#listBundlerHosts(nodes);
    const bundlerNames = hosts.map((host) => `bundler-${host}`);
    switch (kind) {
      case "short-pause":
      case "long-pause":
        await this.#pauseProcesses(nodeNames, durationMs);
        break;
      case "bundler-freeze":
        await this.#pauseProcesses(bundlerNames, durationMs);
        break;
      case "bundler-kill":
        await this.#stopProcesses(bundlerNames, "SIGKILL", durationMs);
        hosts.forEach((host) => this.#startBundler(host));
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
        const exitStatus = await this.#stopProcesses(nodeNames, signal, durationMs);
        nodes.forEach((node) => this.#startNode(node, disk));
        return exitStatus;
      }
      default:
        this.network.postMessage({ kind, nodes });
        await sleep(durationMs);
        this.network.postMessage(undefined);
    }
    return undefined;
  }

  /** @param {number[]} nodes */
  #listBundlerHosts(nodes) {
    const hosts = this.schedule.hosts.filter((_, node) => nodes.includes(node));
    return this.bundlerPort ? [...new Set(hosts)] : [];
  }

  /**
   * @param {string[]} names
   * @param {number} durationMs
   */
  async #pauseProcesses(names, durationMs) {
    this.#sendSignal(names, "SIGSTOP");
    await sleep(durationMs);
    this.#sendSignal(names, "SIGCONT");
  }

  /**
   * Returns the first process's exit status, `durationMs` after the last one has exited.
   *
   * @param {string[]} names
   * @param {NodeJS.Signals} signal
   * @param {number} durationMs
   */
  async #stopProcesses(names, signal, durationMs) {
    this.#sendSignal(names, signal);
    const exits = await Promise.all(names.map((name) => this.#processes.get(name)?.exit));
    await sleep(durationMs);
    return exits[0]?.[0];
  }

  /**
   * @param {string[]} names
   * @param {NodeJS.Signals} signal
   */
  #sendSignal(names, signal) {
    names.forEach((name) => this.#processes.get(name)?.child.kill(signal));
  }

  /** @param {string} subcommand */
  async #runKeyCommand(subcommand) {
    await promisify(execFile)(LAUNCHER, ["key", subcommand, join(this.directory, KEY_FILE)]);
  }

  /** @param {string} subcommand */
  async #runClusterCommand(subcommand) {
    const seeds = NODES.map((node) => `127.0.0.1:${this.basePort + PORTS_PER_NODE * node}`);
    const options = ["--seeds", seeds.join(), "--key-file", join(this.directory, KEY_FILE)];
    await promisify(execFile)(LAUNCHER, ["cluster", subcommand, ...options]);
  }

  /** @param {string} host */
  #startBundler(host) {
    const options = ["--bind", `${host}:${this.bundlerPort}`, "--key-file", KEY_FILE];
    this.#startProcess(`bundler-${host}`, ["bundler", ...options]);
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
      bind: `127.0.0.1:${this.basePort + PORTS_PER_NODE * node}`,
      advertise: this.addresses[node],
      seeds: this.addresses.join(),
      seeds_complete: true,
      machine: this.bundlerPort ? this.schedule.hosts[node] : `machine-${node}`,
      key_file: KEY_FILE,
      data_directory: dataDirectory,
      app: join(DISTRIBUTION, "application.jar"),
      "gateway.bind": this.gateways[node],
      "config.gateway.player_request_rate": 10_000,
      "config.ownership.policy": this.schedule.policy ?? "exclusive",
      "config.node.bundler_port": this.bundlerPort ?? 0,
    };
    const options = Object.entries(settings).flatMap(([key, value]) => [
      "--set",
      `${key}=${value}`,
    ]);
    this.#startProcess(`node-${node}`, ["node", ...options]);
  }

  /**
   * @param {string} name
   * @param {string[]} commandArguments
   */
  #startProcess(name, commandArguments) {
    const log = openSync(join(this.directory, `${name}.log`), "a");
    const child = spawn(LAUNCHER, commandArguments, {
      cwd: this.directory,
      env: { JAVA_OPTS, ...process.env },
      stdio: ["ignore", log, log],
    });
    closeSync(log);
    this.#processes.set(name, { child, exit: once(child, "exit") });
  }

  async #waitUntilReady() {
    await Promise.all(NODES.map((node) => this.#waitUntilOk(node, "/health/ready")));
  }

  /**
   * @param {number} node
   * @param {string} path
   */
  async #waitUntilOk(node, path) {
    const signal = AbortSignal.timeout(READY_TIMEOUT_MS);
    while (!signal.aborted) {
      const isOk = await fetch(`http://${this.gateways[node]}${path}`, { signal })
        .then((response) => response.text().then(() => response.ok))
        .catch(() => false);
      if (isOk) {
        return;
      }
      await sleep(100);
    }
    throw new Error(`node=${node} did not answer ${path} with success in ${READY_TIMEOUT_MS} ms`);
  }
}
