// Starts and supervises PostgreSQL and the node processes, and runs the operator's commands.
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, closeSync, openSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Postgres } from "../../independent-check/lib/postgres.js";
import { DATABASE_PORT, requirePrivateNetwork } from "./network.js";

const LAUNCHER = join(import.meta.dirname, "../../kinetra");
const ZONE_COUNT = 3;
const READY_TIMEOUT_MILLIS = 90_000;
const STATUS_FAILURE = 3;
const STATUS_RESTART = 75;
/** Each node has its own /dev/shm, as on its own machine. */
const MOUNT_SHARED_MEMORY = 'mount -t tmpfs tmpfs /dev/shm && exec "$@"';

function describeNode(index, outputDirectory) {
  const host = `127.0.1.${index + 1}`;
  return {
    index,
    host,
    address: `${host}:7400`,
    url: `http://${host}:7600`,
    zone: `z${index % ZONE_COUNT}`,
    groupId: 5000 + index,
    dataDirectory: join(outputDirectory, `node-${index}`),
  };
}

export class Cluster {
  /** The application that a node runs at its next start. */
  appVersion = "v1";
  unexpectedExits = [];
  #options;
  #log;
  #keyFile;

  constructor(options, log) {
    requirePrivateNetwork();
    this.#options = options;
    this.#log = log;
    this.#keyFile = join(options.output, "cluster.key");
    this.coreCount = options.cores;
    this.nodes = Array.from({ length: options.nodes }, (_, index) =>
      describeNode(index, options.output),
    );
    /** No random fault hits the first zone under `--level-heap`. */
    this.longLivedNodes = this.nodes.filter((node) => options.levelHeap && node.zone === "z0");
    this.seeds = this.nodes.map((node) => node.address).join(",");
    process.on("exit", () => this.nodes.forEach((node) => node.process?.kill("SIGKILL")));
    this.database = new Postgres(DATABASE_PORT);
  }

  /** Resolves when all nodes wait for `cluster init`. */
  async start() {
    execFileSync(LAUNCHER, ["key", "generate", this.#keyFile], { stdio: "ignore" });
    await this.database.start();
    this.nodes.forEach((node) => this.#startNode(node));
    await this.waitUntilHealthy("live");
  }

  #buildNodeArguments(node) {
    const { output, maxPause } = this.#options;
    const settings = [
      `gateway.public_url=${node.url}`,
      "config.gateway.development_mode=true",
      ...(this.coreCount > 1 ? [`config.node.cores=${this.coreCount}`] : []),
      ...(maxPause ? [`config.cluster.max_pause=${maxPause}`] : []),
    ];
    return [
      ["--bind", node.address],
      ["--seeds", this.seeds],
      ["--key-file", this.#keyFile],
      ["--data-directory", node.dataDirectory],
      ["--machine", `m${node.index}`],
      ["--zone", node.zone],
      ["--app", join(output, "apps", `${this.appVersion}.jar`)],
      ["--gateway-bind", `${node.host}:7600`],
      ["--monitoring-bind", `${node.host}:7601`],
      ...settings.map((setting) => ["--set", setting]),
    ].flat();
  }

  #startNode(node) {
    const logFile = openSync(`${node.dataDirectory}.log`, "a");
    const unshareArguments = [
      ["--mount", "sh", "-c", MOUNT_SHARED_MEMORY, "node"],
      ["setpriv", `--regid=${node.groupId}`, "--clear-groups"],
      [LAUNCHER, "node", ...this.#buildNodeArguments(node)],
    ].flat();
    node.process = spawn("unshare", unshareArguments, {
      stdio: ["ignore", logFile, logFile],
      env: {
        ...process.env,
        KINETRA_STORE_URL: this.database.url,
        JAVA_OPTS: `-Xmx${this.#options.heap} -XX:+UseG1GC`,
      },
    });
    closeSync(logFile);
    node.isStopExpected = false;
    node.exited = once(node.process, "exit").then(([status, signal]) => {
      this.#handleExit(node, status, signal);
      return status;
    });
  }

  #handleExit(node, status, signal) {
    node.process = undefined;
    if (status === STATUS_RESTART) {
      this.#startNode(node);
      return;
    }
    this.#log(`  node ${node.index} exited: ${status ?? signal}`);
    if (!node.isStopExpected) {
      this.unexpectedExits.push({ node: node.index, status });
      if (status === STATUS_FAILURE) {
        this.#startNode(node);
      }
    }
  }

  /** Resolves to the exit status, which is null after SIGKILL. */
  stopNode(node, signal) {
    node.isStopExpected = true;
    node.process?.kill(signal);
    return node.exited;
  }

  async startStoppedNodes() {
    this.nodes.filter((node) => !node.process).forEach((node) => this.#startNode(node));
    await this.waitUntilHealthy("ready");
  }

  /** Runs `kinetra COMMAND` against the cluster, and resolves to its exit status. */
  async runCommand(command) {
    const startTime = Date.now();
    const child = spawn(
      LAUNCHER,
      [...command.split(" "), "--seeds", this.seeds, "--key-file", this.#keyFile],
      {
        stdio: ["ignore", "pipe", "pipe"],
        env: { ...process.env, JAVA_OPTS: "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC" },
      },
    );
    let output = "";
    for (const stream of [child.stdout, child.stderr]) {
      stream.on("data", (bytes) => (output += bytes));
    }
    const [status] = await once(child, "close");
    appendFileSync(
      join(this.#options.output, "commands.log"),
      `${new Date().toISOString()} ${command}: status=${status}\n${output}\n`,
    );
    this.#log(`  kinetra ${command}: status=${status} ${Date.now() - startTime} ms`);
    if (status !== 0) {
      output
        .trim()
        .split("\n")
        .slice(-3)
        .forEach((line) => this.#log(`    ${line.slice(0, 300)}`));
    }
    return status;
  }

  /** Resolves to undefined unless the monitoring port answers with a 2xx status. */
  async #fetchText(node, path) {
    try {
      const response = await fetch(`http://${node.host}:7601${path}`, {
        signal: AbortSignal.timeout(2000),
      });
      const text = await response.text();
      return response.ok ? text : undefined;
    } catch {
      return undefined;
    }
  }

  /** Resolves to the sum over all labels, or "-" if the node does not report the metric. */
  async getMetric(node, name) {
    const pattern = new RegExp(`^kinetra_${name}[ {]`);
    const values = ((await this.#fetchText(node, "/metrics")) ?? "")
      .split("\n")
      .filter((line) => pattern.test(line))
      .map((line) => Number(line.split(" ").at(-1)));
    return values.length > 0 ? values.reduce((sum, value) => sum + value) : "-";
  }

  /** Resolves to the bytes of the node's reachable objects, which takes a full collection. */
  async measureLiveHeap(node) {
    const jcmd = process.env.JAVA_HOME ? join(process.env.JAVA_HOME, "bin/jcmd") : "jcmd";
    const { stdout } = await promisify(execFile)(
      jcmd,
      [`${node.process.pid}`, "GC.class_histogram"],
      { maxBuffer: Infinity },
    );
    return Number(/^Total +\d+ +(\d+)$/m.exec(stdout)[1]);
  }

  /** `probe` is "live" or "ready". */
  async isHealthy(node, probe) {
    return (await this.#fetchText(node, `/health/${probe}`)) !== undefined;
  }

  async waitUntilHealthy(probe) {
    for (
      const deadline = Date.now() + READY_TIMEOUT_MILLIS;
      Date.now() < deadline;
      await sleep(300)
    ) {
      if (
        (await Promise.all(this.nodes.map((node) => this.isHealthy(node, probe)))).every(Boolean)
      ) {
        return;
      }
    }
    throw new Error(`not all nodes are ${probe} after timeoutMillis=${READY_TIMEOUT_MILLIS}`);
  }
}
