// Clients that append unique ids to journals, and record every outcome.
import { setTimeout as sleep } from "node:timers/promises";
import { getNowMs } from "../record.js";

/** @import { Append } from "./checks.js" */

const NAME_COUNT = 9;
const WRITERS_PER_NAME = 2;
const PAUSE_MS = 100;
const ANSWER_TIMEOUT_MS = 30_000;

/** @param {string} prefix */
const listActors = (prefix, group = "") =>
  ["journal", "durable"].flatMap((kind) =>
    Array.from({ length: NAME_COUNT }, (_, index) => `${prefix}${kind}/${group}${index}`),
  );

const MOVING_ACTORS = listActors("", "moving-").filter((actor) => actor.startsWith("durable/"));
export const OLD_ACTORS = [...listActors(""), ...MOVING_ACTORS];
const NEW_ACTORS = listActors("new-");

export class Writers {
  /** @type {Append[]} */
  appends = [];
  /** @type {string[]} */
  gateways = [];
  phase = 0;
  isPaused = false;
  #nextId = 1;
  #isStopped = false;
  /** @type {Promise<void>[]} */
  #loops = [];

  /** @param {string[]} actors */
  start(actors = [...OLD_ACTORS, ...NEW_ACTORS]) {
    this.#loops = actors.flatMap((actor) =>
      Array.from({ length: WRITERS_PER_NAME }, async () => {
        while (!this.#isStopped) {
          // Its result is not awaited for long, so that a frozen gateway stops no writer.
          await (this.isPaused || Promise.race([this.append(actor), sleep(500)]));
          await sleep(2 * PAUSE_MS * Math.random());
        }
      }),
    );
  }

  /**
   * Activates names that nothing else calls, in the same order each time, so that a repeated view
   * would repeat their tokens.
   *
   * @param {string} group
   */
  async appendInOrder(group) {
    for (let round = 0; round < 3; round++) {
      for (const actor of listActors("", group)) {
        await Promise.race([this.append(actor), sleep(200)]);
      }
    }
  }

  async stop() {
    this.#isStopped = true;
    await Promise.all(this.#loops);
  }

  /** @param {string} actor */
  async append(actor, freeze = "NEVER") {
    /** @type {Append} */
    const append = {
      id: this.#nextId++,
      actor,
      phase: this.phase,
      sentMs: getNowMs(),
      endedMs: 0,
      outcome: "disconnected",
    };
    this.appends.push(append);
    const { outcome, reason, fencing_token, value } = await this.sendRequest(`${actor}/append`, {
      id: append.id,
      freeze,
    });
    Object.assign(append, { endedMs: getNowMs(), outcome, reason, token: fencing_token, value });
  }

  /**
   * Returns the actors that confirm no save that is sent from now on.
   *
   * @param {number} version the application version of all nodes
   */
  async findSilentActors(version) {
    const firstIndex = this.appends.length;
    const deadlineMs = getNowMs() + ANSWER_TIMEOUT_MS;
    const actors = new Set(version === 2 ? [...OLD_ACTORS, ...NEW_ACTORS] : OLD_ACTORS);
    while (actors.size > 0 && getNowMs() < deadlineMs) {
      await sleep(200);
      for (const { actor, value } of this.appends.slice(firstIndex)) {
        if (value?.isSaved) {
          actors.delete(actor);
        }
      }
    }
    return [...actors];
  }

  async readStates() {
    const entries = [...new Set(this.appends.map(({ actor }) => actor))].map(async (actor) => [
      actor,
      (await this.repeatRequest(`${actor}/append`, { id: 0, freeze: "NEVER" })).value,
    ]);
    return Object.fromEntries((await Promise.all(entries)).filter(([, state]) => state));
  }

  /**
   * Returns the first `ok` result, or the last one at the timeout.
   *
   * @param {string} path
   * @param {object} [body]
   */
  async repeatRequest(path, body) {
    const deadlineMs = getNowMs() + ANSWER_TIMEOUT_MS;
    let result = await this.sendRequest(path, body);
    while (result.outcome !== "ok" && getNowMs() < deadlineMs) {
      await sleep(PAUSE_MS);
      result = await this.sendRequest(path, body);
    }
    return result;
  }

  /**
   * Sends a call to a random gateway, or a lookup if there is no `body`.
   *
   * @param {string} path
   * @param {object} [body]
   * @returns {Promise<any>}
   */
  sendRequest(path, body) {
    const gateway = this.gateways[Math.floor(Math.random() * this.gateways.length)];
    return fetch(`http://${gateway}/v1/actors/${path}`, {
      method: body ? "POST" : "GET",
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(ANSWER_TIMEOUT_MS),
    })
      .then((response) => response.json())
      .catch(() => ({ outcome: "disconnected" }));
  }
}
