// Runs commands concurrently, each with its own cores, log, temporary directory and namespaces.
import { spawn } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { CorePool } from "./cores.js";

export const ISOLATE = fileURLToPath(new URL("isolate", import.meta.url));
const DEFAULT_TIMEOUT_SECONDS = 3600;

/**
 * @typedef {object} Part
 * @property {string} name
 * @property {string} command a Bash command line; `$CORE_COUNT` and `$TMPDIR` are set
 * @property {number} coreCount
 * @property {number} estimatedSeconds longer parts start first
 * @property {boolean} [bindsPorts] such a part gets namespaces, and so cannot reach a registry
 * @property {number} [timeoutSeconds]
 *
 * @typedef {{cores: number[], canPin: boolean, canIsolate: boolean}} Machine
 * @typedef {{name: string, passed: boolean, seconds: number, logFile: string}} PartResult
 */

/** @param {number} groupId */
function killProcessGroup(groupId) {
  try {
    process.kill(-groupId, "SIGKILL");
  } catch {
    // The group has no process left.
  }
}

export class Runner {
  /** @type {PartResult[]} */
  results = [];
  #machine;
  #logDirectory;
  #onResult;
  #corePool;
  /** @type {Set<number>} */
  #processGroupIds = new Set();
  /** @type {Promise<unknown>} the last part in the queue for the machine's own ports */
  #lastPortUser = Promise.resolve();

  /**
   * @param {Machine} machine
   * @param {string} logDirectory
   * @param {(result: PartResult) => void} onResult
   */
  constructor(machine, logDirectory, onResult) {
    this.#machine = machine;
    this.#logDirectory = logDirectory;
    this.#onResult = onResult;
    this.#corePool = new CorePool(machine.cores);
  }

  /**
   * Runs `part` once its cores are free. Without namespaces, parts that bind ports run one at a time.
   *
   * @param {Part} part
   * @returns {Promise<PartResult>}
   */
  runPart(part) {
    if (part.bindsPorts && !this.#machine.canIsolate) {
      const result = this.#lastPortUser.then(() => this.#runOnOwnCores(part));
      this.#lastPortUser = result;
      return result;
    }
    return this.#runOnOwnCores(part);
  }

  killRunningParts() {
    this.#processGroupIds.forEach(killProcessGroup);
  }

  /** @param {Part} part */
  async #runOnOwnCores(part) {
    const { name } = part;
    const cores = await this.#corePool.acquireCores(part.coreCount, part.estimatedSeconds);
    const logFile = join(this.#logDirectory, `${name.replace(/\W+/g, "-")}.log`);
    const temporaryDirectory = fs.mkdtempSync(join(tmpdir(), "kinetra-"));
    // Under root, the tests run PostgreSQL as another user.
    fs.chmodSync(temporaryDirectory, 0o1777);
    const startMillis = performance.now();
    const passed = await this.#runCommand(part, cores, logFile, temporaryDirectory);
    const result = { name, passed, seconds: (performance.now() - startMillis) / 1000, logFile };
    if (passed) {
      // A file that cannot be deleted is no test failure.
      await fs.promises.rm(temporaryDirectory, { recursive: true }).catch(() => {});
    }
    this.#corePool.releaseCores(cores);
    this.results.push(result);
    this.#onResult(result);
    return result;
  }

  /**
   * @param {Part} part
   * @param {number[]} cores
   * @param {string} logFile
   * @param {string} temporaryDirectory
   */
  async #runCommand(part, cores, logFile, temporaryDirectory) {
    const { command, timeoutSeconds = DEFAULT_TIMEOUT_SECONDS } = part;
    const commandLine = [
      `TMPDIR=${temporaryDirectory}`,
      `CORE_COUNT=${cores.length}`,
      ...(this.#machine.canPin ? ["taskset", "-c", cores.join()] : []),
      ...(part.bindsPorts && this.#machine.canIsolate ? [ISOLATE] : []),
      ...["bash", "-c", command],
    ];
    const log = fs.openSync(logFile, "a");
    fs.writeSync(log, `${commandLine.join(" ")}\n`);
    const child = spawn("env", commandLine, { stdio: ["ignore", log, log], detached: true });
    await once(child, "spawn");
    const groupId = /** @type {number} */ (child.pid);
    this.#processGroupIds.add(groupId);
    const timer = setTimeout(() => {
      fs.writeSync(log, `\nKilled after timeoutSeconds=${timeoutSeconds}\n`);
      killProcessGroup(groupId);
    }, timeoutSeconds * 1000);
    const [exitCode] = await once(child, "exit");
    clearTimeout(timer);
    // A leaked process would compete with the next part for these cores.
    killProcessGroup(groupId);
    this.#processGroupIds.delete(groupId);
    fs.closeSync(log);
    return exitCode === 0;
  }
}
