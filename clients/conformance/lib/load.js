import assert from "node:assert/strict";
import {
  checkAtMostOnce,
  checkEvents,
  checkExactlyOnce,
  checkUpdateOrder,
  parseLog,
} from "./checks.js";
import { waitUntil } from "./wait.js";

/** @import { InputRecord } from "./checks.js" */
/** @import { Driver } from "./driver.js" */

/** With three actors and three topics, the window of 1,024 inputs outlasts an outage of 14 s. */
const TICK_MS = 50;
const TICKS_PER_CALL = 5;
const LIFETIME_MILLIS = 700;

/** @param {number} number */
const hasLifetime = (number) => number % 10 === 3;
/** @param {number} number */
const expectsReply = (number) => number % 25 === 0;

/** @param {string} actor */
export const isTopic = (actor) => actor.includes("-topic/");

/** One player, who watches some logs, subscribes to some topics, and appends rising numbers to each. */
export class Load {
  /** @type {InputRecord[]} */
  records;
  /** @type {InputRecord[]} */
  topicRecords;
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
    const records = actors.map((actor) => ({ player, actor, statuses: [], replies: [] }));
    this.records = records.filter(({ actor }) => !isTopic(actor));
    this.topicRecords = records.filter(({ actor }) => isTopic(actor));
    actors.forEach((actor) => (isTopic(actor) ? client.subscribe(actor) : client.watch(actor)));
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
    const records = [...this.records, ...this.topicRecords];
    return waitUntil(() => records.every(({ statuses }) => !statuses.includes(undefined)));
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
    for (const record of this.topicRecords) {
      const { actor } = record;
      // The number 0 marks the end of the log.
      const { body } = await waitUntil(async () => {
        const outcome = await this.client.call(actor, "append", "0");
        return outcome.status === "ok" ? outcome : undefined;
      });
      const { cursor } = JSON.parse(String(body));
      const endIndex = await waitUntil(
        () => this.client.listTopicEntries(actor).findIndex((entry) => entry.cursor === cursor) + 1,
      );
      assert.ok(record.statuses.includes("ok"), `topic=${actor} has confirmed no event`);
      const entries = this.client.listTopicEntries(actor).slice(0, endIndex - 1);
      checkEvents(record, entries, hasLostState(actor));
    }
  }

  describeOutcomes() {
    /** @type {Record<string, number>} */
    const counts = {};
    this.records
      .flatMap(({ statuses }) => statuses)
      .forEach((status = "") => (counts[status] = (counts[status] ?? 0) + 1));
    return `${this.player}: ${JSON.stringify(counts)}, ${this.client.countEvents("update")} updates, ${this.client.countEvents("event")} events, ${this.client.countEvents("connected")} connections`;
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
    for (const { actor, statuses } of number % TICKS_PER_CALL === 0 ? this.topicRecords : []) {
      if (statuses.length > 0 || this.client.listTopicEntries(actor).length > 0) {
        const eventNumber = statuses.push(undefined);
        void this.client
          .sendInput(actor, "append", String(eventNumber))
          .then(({ status }) => (statuses[eventNumber - 1] = status));
      }
    }
  }
}
