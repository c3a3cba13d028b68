// Five `kinetra node` processes with default timers, and the faults applied to them.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Worker } from "node:worker_threads";
import { getNowMs } from "./record.js";

/** @import { Fault } from "./record.js" */

const DISTRIBUTION = fileURLToPath(new URL("../target/live", import.meta.url));
const JAVA_OPTS = "-XX:+UseSerialGC -Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1";
const READY_TIMEOUT_MS = 60_000;
const NODES = [0, 1, 2, 3, 4];

export class Cluster {
  /** @type {Fault[]} */
  faults = [];
  /** @type {Map<number, {child: import("node:child_process").ChildProcess, exit: Promise<any[]>}>} */
  #processes = new Map();

  /**
   * @param {string} directory
   * @param {number} basePort the first of 25 ports
   */
  constructor(directory, basePort) {
    this.directory = directory;
    this.basePort = basePort;
    const ports = NODES.map((node) => ({
      bound: basePort + 5 * node,
      advertised: basePort + 5 * node + 3,
    }));
    this.addresses = ports.map(({ advertised }) => `127.0.0.1:${advertised}`);
    this.gateways = ports.map(({ bound }) => `127.0.0.1:${bound + 2}`);
    this.network = new Worker(new URL("network.js", import.meta.url), { workerData: ports });
    process.on("exit", () => this.#processes.forEach(({ child }) => child.kill("SIGKILL")));
  }

  async start() {
    NODES.forEach((node) => this.#startNode(node));
    await this.#waitUntilOk(0, "/v1/admin/init", "POST");
    await this.#waitUntilReady();
  }

  async runFaults() {
    await sleep(3_000);
    await this.#runFault("kill", [1], 10_000, 2_000);
    await this.#runFault("kill", [2], 0, 5_000);
    await this.#runFault("short-pause", [0], 2_000, 5_000);
    await this.#runFault("long-pause", [0], 20_000, 2_000);
    await this.#runFault("split", [3, 4], 12_000, 2_000);
    for (const node of NODES) {
      await this.#runFault("drain", [node], 0, 0);
    }
    await this.#runFault("majority-loss", [0, 2, 4], 6_000, 10_000);
  }

  /**
   * @param {Fault["kind"]} kind
   * @param {number[]} nodes
   * @param {number} durationMs
   * @param {number} recoveryMs the time without faults after all nodes are ready again
   */
  async #runFault(kind, nodes, durationMs, recoveryMs) {
    console.error(`fault: ${kind} of nodes ${nodes}`);
    /** @type {Fault} */
    const fault = { kind, nodes, startMs: getNowMs(), endMs: 0 };
    if (kind === "split") {
      this.network.postMessage(nodes);
      await sleep(durationMs);
      this.network.postMessage([]);
    } else if (kind.endsWith("pause")) {
      this.#sendSignal(nodes, "SIGSTOP");
      await sleep(durationMs);
      this.#sendSignal(nodes, "SIGCONT");
    } else {
      this.#sendSignal(nodes, kind === "drain" ? "SIGTERM" : "SIGKILL");
      const exits = await Promise.all(nodes.map((node) => this.#processes.get(node)?.exit));
      fault.exitStatus = exits[0]?.[0];
      await sleep(durationMs);
      nodes.forEach((node) => this.#startNode(node));
    }
    this.faults.push({ ...fault, endMs: getNowMs() });
    await this.#waitUntilReady();
    await sleep(recoveryMs);
  }

  /**
   * @param {number[]} nodes
   * @param {NodeJS.Signals} signal
   */
  #sendSignal(nodes, signal) {
    nodes.forEach((node) => this.#processes.get(node)?.child.kill(signal));
  }

  /** @param {number} node */
  #startNode(node) {
    const log = openSync(join(this.directory, `node-${node}.log`), "a");
    const settings = {
      bind: `127.0.0.1:${this.basePort + 5 * node}`,
      advertise: this.addresses[node],
      seeds: this.addresses.join(),
      seeds_complete: true,
      machine: `machine-${node}`,
      app: join(DISTRIBUTION, "application.jar"),
      "gateway.bind": this.gateways[node],
      "config.gateway.player_request_rate": 10_000,
    };
    const options = Object.entries(settings).flatMap(([key, value]) => [
      "--set",
      `${key}=${value}`,
    ]);
    const child = spawn(join(DISTRIBUTION, "kinetra"), ["node", ...options], {
      cwd: this.directory,
      env: { JAVA_OPTS, ...process.env },
      stdio: ["ignore", log, log],
    });
    closeSync(log);
    this.#processes.set(node, { child, exit: once(child, "exit") });
  }

  async #waitUntilReady() {
    await Promise.all(NODES.map((node) => this.#waitUntilOk(node, "/health/ready", "GET")));
  }

  /**
   * @param {number} node
   * @param {string} path
   * @param {string} method
   */
  async #waitUntilOk(node, path, method) {
    const signal = AbortSignal.timeout(READY_TIMEOUT_MS);
    while (!signal.aborted) {
      const isOk = await fetch(`http://${this.gateways[node]}${path}`, { method, signal })
        .then((response) => response.text().then(() => response.ok))
        .catch(() => false);
      if (isOk) {
        return;
      }
      await sleep(100);
    }
    throw new Error(
      `node=${node} did not answer ${method} ${path} with success in ${READY_TIMEOUT_MS} ms`,
    );
  }
}
