import assert from "node:assert/strict";
import { checkAtMostOnce, checkExactlyOnce, checkUpdateOrder, parseLog } from "./checks.js";
import { waitUntil } from "./wait.js";

/** @import { InputRecord } from "./checks.js" */
/** @import { Driver } from "./driver.js" */

/** With three actors, the window of 1,024 inputs outlasts an outage of 17 s. */
const TICK_MS = 50;
const TICKS_PER_CALL = 5;
const LIFETIME_MILLIS = 700;

/** @param {number} number */
const hasLifetime = (number) => number % 10 === 3;
/** @param {number} number */
const expectsReply = (number) => number % 25 === 0;

/** One player, who watches some logs and appends rising numbers to each. */
export class Load {
  /** @type {InputRecord[]} */
  records;
  #timer;
  #number = 0;

  /**
   * @param {Driver} client
   * @param {string} player
   * @param {string[]} actors
   */
  constructor(client, player, actors) {
    this.client = client;
    this.player = player;
    this.records = actors.map((actor) => ({ player, actor, statuses: [], replies: [] }));
    actors.forEach((actor) => client.watch(actor));
    this.#timer = setInterval(() => this.#sendInputs(), TICK_MS);
  }

  /** Waits until each actor has confirmed an input that is sent `tickCount` ticks from now, or later. */
  waitForProgress(tickCount = 10) {
    const index = this.#number + tickCount;
    const isBehind = (/** @type {InputRecord} */ record) => !record.statuses.includes("ok", index);
    return waitUntil(
      () => !this.records.some(isBehind),
      () => `player=${this.player} at ${this.records.filter(isBehind).map(({ actor }) => actor)}`,
    );
  }

  stop() {
    clearInterval(this.#timer);
  }

  waitForOutcomes() {
    return waitUntil(() => this.records.every(({ statuses }) => !statuses.includes(undefined)));
  }

  /**
   * Judges the record, once every player's inputs have their outcomes.
   *
   * @param {(actor: string) => boolean} hasLostState
   */
  async checkRecord(hasLostState) {
    for (const record of this.records) {
      const { actor } = record;
      const { body } = await waitUntil(async () => {
        const outcome = await this.client.call(actor, "read");
        return outcome.status === "ok" ? outcome : undefined;
      });
      await waitUntil(() => this.client.listUpdates(actor).at(-1)?.body.equals(body));
      checkUpdateOrder(this.client.events, actor);
      checkAtMostOnce(
        record,
        this.client.listUpdates(actor).map(({ body }) => parseLog(body)),
      );
      assert.ok(record.replies.length > 0, `actor=${actor} has replied to no input`);
      if (!hasLostState(actor)) {
        checkExactlyOnce(record, parseLog(body), hasLifetime);
      }
    }
  }

  describeOutcomes() {
    /** @type {Record<string, number>} */
    const counts = {};
    this.records
      .flatMap(({ statuses }) => statuses)
      .forEach((status = "") => (counts[status] = (counts[status] ?? 0) + 1));
    return `${this.player}: ${JSON.stringify(counts)}, ${this.client.countEvents("update")} updates, ${this.client.countEvents("connected")} connections`;
  }

  #sendInputs() {
    const number = ++this.#number;
    const options = {
      lifetimeMillis: hasLifetime(number) ? LIFETIME_MILLIS : undefined,
      expectsReply: expectsReply(number),
    };
    for (const { actor, statuses, replies } of this.records) {
      statuses.push(undefined);
      void this.client
        .sendInput(actor, "append", String(number), options)
        .then(({ status, body }) => {
          statuses[number - 1] = status;
          if (status === "ok" && body.length > 0) {
            replies.push({ number, log: parseLog(body) });
          }
        });
      if (number % TICKS_PER_CALL === 0) {
        void this.client.call(actor, "read");
      }
    }
  }
}
