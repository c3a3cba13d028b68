// Durable actors that get one message each, and must then act without another.
import { setTimeout as sleep } from "node:timers/promises";

/**
 * @import { Reminder } from "./checks.js"
 * @import { Writers } from "./writers.js"
 */

const REMINDER_PERIOD_MS = 100;
const MAX_DELAY_MS = 15_000;
/** The time for a poll of the store, a start and a write. */
const FIRING_MS = 10_000;
const READER_COUNT = 8;
/** One in this many actors also has an earlier reminder that always throws. */
const FAILING_ALARM_INTERVAL = 200;
const RESTARTING_ACTORS = Array.from({ length: 9 }, (_, index) => `restarting/${index}`);

export class Alarms {
  /** @type {Reminder[]} */
  reminders = [];
  #writers;
  /** @type {NodeJS.Timeout | undefined} */
  #timer;

  /** @param {Writers} writers */
  constructor(writers) {
    this.#writers = writers;
  }

  async start() {
    await Promise.all(RESTARTING_ACTORS.map((actor) => this.#readState(actor)));
    this.#timer = setInterval(() => this.#setReminder(), REMINDER_PERIOD_MS);
  }

  /** Returns when every reminder has had time to fire. */
  async stop() {
    clearInterval(this.#timer);
    await sleep(MAX_DELAY_MS + FIRING_MS);
  }

  /** Returns the restarting actors that no lookup finds in time. A lookup starts no actor. */
  async findStoppedActors() {
    const results = await Promise.all(
      RESTARTING_ACTORS.map((actor) => this.#writers.repeatRequest(actor)),
    );
    return RESTARTING_ACTORS.filter((_, index) => results[index].outcome !== "ok");
  }

  async readStates() {
    const unread = this.reminders.values();
    const readers = Array.from({ length: READER_COUNT }, async () => {
      for (const reminder of unread) {
        reminder.readMs = Date.now();
        reminder.finalState = await this.#readState(reminder.actor);
      }
    });
    await Promise.all(readers);
  }

  async #setReminder() {
    const index = this.reminders.length;
    const actor = `alarm/${index % FAILING_ALARM_INTERVAL === 0 ? "failing-" : ""}${index}`;
    const dueMs = Date.now() + Math.floor(Math.random() * MAX_DELAY_MS);
    const reminder = { actor, dueMs, outcome: "disconnected" };
    this.reminders.push(reminder);
    reminder.outcome = (await this.#writers.sendRequest(`${actor}/set`, { dueMs })).outcome;
  }

  /** @param {string} actor */
  async #readState(actor) {
    return (await this.#writers.repeatRequest(`${actor}/set`, { dueMs: 0 })).value;
  }
}
