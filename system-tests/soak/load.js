// Starts the workers, and sums their statistics for each step.
import { fork } from "node:child_process";
import { join } from "node:path";
import { describeMatches } from "./options.js";

function waitForMessage(worker, key) {
  return new Promise((resolve) => {
    worker.on("message", function handleMessage(message) {
      if (message[key]) {
        worker.off("message", handleMessage);
        resolve(message[key]);
      }
    });
  });
}

export class Load {
  totals = {};
  #workers = [];
  #stepStatistics = [];

  async start(options, urls, onViolation) {
    const allMatches = describeMatches(options);
    const workerCount = options.workers;
    for (let workerIndex = 0; workerIndex < workerCount; workerIndex++) {
      // The rotation gives each worker matches of both kinds.
      const matches = allMatches.filter(
        ({ index }) => (index + Math.floor(index / workerCount)) % workerCount === workerIndex,
      );
      const worker = fork(join(import.meta.dirname, "worker.js"), [
        JSON.stringify({ ...options, urls, matches }),
      ]);
      worker.on("message", ({ violation }) => violation && onViolation(violation));
      worker.on("exit", (status, signal) => {
        throw new Error(`workerIndex=${workerIndex} exited with status=${status ?? signal}`);
      });
      this.#workers.push(worker);
    }
    await Promise.all(this.#workers.map((worker) => waitForMessage(worker, "isReady")));
  }

  /** Runs one of worker.js's COMMANDS in every worker. */
  async sendCommand(command) {
    this.#workers.forEach((worker) => worker.send(command));
    const replies = await Promise.all(
      this.#workers.map((worker) => waitForMessage(worker, "statistics")),
    );
    this.#stepStatistics.push(...replies);
    return {
      stalledActors: replies.flatMap((reply) => reply.stalledActors),
      lostActors: replies.flatMap((reply) => reply.lostActors),
    };
  }

  /** Returns the sums and maxima since the previous call. */
  takeStepSummary() {
    const replies = this.#stepStatistics.splice(0);
    const counts = {};
    for (const [key, count] of replies.flatMap((reply) => Object.entries(reply.counts))) {
      counts[key] = (counts[key] ?? 0) + count;
      this.totals[key] = (this.totals[key] ?? 0) + count;
    }
    const [longestGap] = replies
      .flatMap((reply) => reply.matchGaps)
      .sort((left, right) => right.millis - left.millis);
    const getMaximum = (key) => Math.max(0, ...replies.map((reply) => reply[key]));
    return {
      counts,
      samples: Object.assign({}, ...replies.map((reply) => reply.samples)),
      longestGap: longestGap ?? { actor: "none", millis: 0 },
      playerGapMillis: getMaximum("playerGapMillis"),
      loopDelayMillis: getMaximum("loopDelayMillis"),
    };
  }
}
