// The `kinetra` processes of one run, which end with this one.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const TARGET_DIRECTORY = fileURLToPath(new URL("../target", import.meta.url));
/** Those of `cluster up`, and a heap that a leaking actor can fill. */
const JAVA_OPTS = "-XX:+UseSerialGC -Xms64m -Xmn40m -Xmx512m";
const READY_TIMEOUT_MS = 60_000;

/** The distributions that `run` has unpacked, each with the application compiled against it. */
export const CURRENT_RELEASE = join(TARGET_DIRECTORY, "live");
export const PREVIOUS_RELEASE = join(TARGET_DIRECTORY, "previous");
export const APPLICATION_JAR = join(CURRENT_RELEASE, "application.jar");
export const KEY_FILE = "cluster.key";

/**
 * Makes the next SIGKILL silent, as a power failure is.
 *
 * @param {import("node:child_process").ChildProcess | undefined} child
 */
export function killWitness(child) {
  if (!child?.pid || child.exitCode !== null || child.signalCode !== null) {
    return;
  }
  for (const pid of readdirSync("/proc").filter((name) => /^\d+$/.test(name))) {
    try {
      if (readFileSync(`/proc/${pid}/status`, "utf8").includes(`\nPPid:\t${child.pid}\n`)) {
        process.kill(Number(pid), "SIGKILL");
      }
    } catch {
      // The process has ended.
    }
  }
}

export class Processes {
  /** @type {Map<string, {child: import("node:child_process").ChildProcess, exit: Promise<any[]>}>} */
  #processes = new Map();
  #directory;
  #hasWitnessedKills;
  /** The distribution of the next process. */
  release = CURRENT_RELEASE;

  /** @param {string} directory the working directory, which also gets the logs */
  constructor(directory, hasWitnessedKills = Boolean(process.env.CHECK_WITNESSED_KILLS)) {
    this.#hasWitnessedKills = hasWitnessedKills;
    this.#directory = directory;
    process.on("exit", () => this.sendSignal([...this.#processes.keys()], "SIGKILL"));
  }

  /**
   * @param {string} name
   * @param {string[]} commandArguments
   * @param {Record<string, string>} [variables]
   */
  start(name, commandArguments, variables) {
    const log = openSync(join(this.#directory, `${name}.log`), "a");
    const child = spawn(join(this.release, "kinetra"), commandArguments, {
      cwd: this.#directory,
      env: { JAVA_OPTS, ...process.env, ...variables },
      stdio: ["ignore", log, log],
    });
    closeSync(log);
    child.on("exit", (status, signal) =>
      console.error(`exit: ${name} status=${status} signal=${signal}`),
    );
    this.#processes.set(name, { child, exit: once(child, "exit") });
  }

  /**
   * @param {string} name
   * @param {Record<string, unknown>} settings
   * @param {Record<string, string>} [variables]
   */
  startNode(name, settings, variables) {
    const options = Object.entries(settings).map(([key, value]) => `--set=${key}=${value}`);
    this.start(name, ["node", ...options], variables);
  }

  /**
   * Runs a command to its end, and throws unless it succeeds.
   *
   * @param {string[]} commandArguments
   */
  async run(...commandArguments) {
    const options = { cwd: this.#directory, env: { JAVA_OPTS, ...process.env } };
    return promisify(execFile)(join(this.release, "kinetra"), commandArguments, options);
  }

  /**
   * @param {string[]} names
   * @param {NodeJS.Signals} signal
   */
  sendSignal(names, signal) {
    if (signal === "SIGKILL" && !this.#hasWitnessedKills) {
      names.forEach((name) => killWitness(this.#processes.get(name)?.child));
    }
    names.forEach((name) => this.#processes.get(name)?.child.kill(signal));
  }

  /** @param {string} name */
  readLog(name) {
    return readFileSync(join(this.#directory, `${name}.log`), "utf8");
  }

  /** @param {string} name */
  isFrozen(name) {
    const pid = this.#processes.get(name)?.child.pid;
    return /^State:\s+T/m.test(readFileSync(`/proc/${pid}/status`, "utf8"));
  }

  /**
   * @param {string[]} names
   * @param {number} durationMs
   */
  async pause(names, durationMs) {
    this.sendSignal(names, "SIGSTOP");
    await sleep(durationMs);
    this.sendSignal(names, "SIGCONT");
  }

  /**
   * @param {string} name
   * @returns {Promise<number | null | undefined>} its exit status
   */
  async waitForExit(name) {
    return (await this.#processes.get(name)?.exit)?.[0];
  }

  /**
   * Returns the first process's exit status, `durationMs` after the last one has exited.
   *
   * @param {string[]} names
   * @param {NodeJS.Signals} signal
   * @returns {Promise<number | null | undefined>}
   */
  async stop(names, signal, durationMs = 0) {
    this.sendSignal(names, signal);
    const exits = await Promise.all(names.map((name) => this.waitForExit(name)));
    await sleep(durationMs);
    return exits[0];
  }
}

/**
 * @param {string | undefined} gateway
 * @param {string} path
 */
export function isOk(gateway, path, signal = AbortSignal.timeout(READY_TIMEOUT_MS)) {
  return fetch(`http://${gateway}${path}`, { signal })
    .then((response) => response.text().then(() => response.ok))
    .catch(() => false);
}

/**
 * @param {string | undefined} gateway
 * @param {string} path
 */
export async function waitUntilOk(gateway, path) {
  const signal = AbortSignal.timeout(READY_TIMEOUT_MS);
  while (!signal.aborted) {
    if (await isOk(gateway, path, signal)) {
      return;
    }
    await sleep(100);
  }
  throw new Error(`${gateway} did not answer ${path} with success in ${READY_TIMEOUT_MS} ms`);
}
