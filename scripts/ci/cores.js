// Exclusive allocation of CPU cores.
import { spawnSync } from "node:child_process";
import { availableParallelism } from "node:os";

/**
 * Parses a CPU list such as `0-3,8`.
 *
 * @param {string} cpuList
 */
export function parseCpuList(cpuList) {
  return cpuList.split(",").flatMap((range) => {
    const [first = 0, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, offset) => first + offset);
  });
}

/** Returns the cores in this process's affinity mask, and whether `taskset` can pin to them. */
export function readAffinity() {
  const env = { ...process.env, LC_ALL: "C" };
  const { status, stdout } = spawnSync("taskset", ["-cp", String(process.pid)], { env });
  return status === 0
    ? { cores: parseCpuList(String(stdout).replace(/.*:/, "")), canPin: true }
    : { cores: parseCpuList(`0-${availableParallelism() - 1}`), canPin: false };
}

/** Grants each core to one request at a time, strictly by descending priority. */
export class CorePool {
  #freeCores;
  #coreCount;
  /** @type {{coreCount: number, priority: number, grant: (cores: number[]) => void}[]} */
  #requests = [];

  /** @param {number[]} cores */
  constructor(cores) {
    this.#freeCores = [...cores];
    this.#coreCount = cores.length;
  }

  /**
   * Waits for `coreCount` cores, or for all cores if the pool has fewer.
   *
   * @param {number} coreCount
   * @param {number} priority
   * @returns {Promise<number[]>}
   */
  acquireCores(coreCount, priority) {
    return new Promise((grant) => {
      this.#requests.push({ coreCount: Math.min(coreCount, this.#coreCount), priority, grant });
      this.#scheduleGrants();
    });
  }

  /** @param {number[]} cores */
  releaseCores(cores) {
    this.#freeCores.push(...cores);
    this.#scheduleGrants();
  }

  /** Defers the grants, so that all requests of this event loop turn compete by priority. */
  #scheduleGrants() {
    setImmediate(() => {
      this.#freeCores.sort((a, b) => a - b);
      this.#requests.sort((a, b) => b.priority - a.priority);
      while (this.#requests[0] && this.#requests[0].coreCount <= this.#freeCores.length) {
        this.#requests[0].grant(this.#freeCores.splice(0, this.#requests[0].coreCount));
        this.#requests.shift();
      }
    });
  }
}
