// Commands one client through its adapter's process, and records all that it reports.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { waitUntil } from "./wait.js";

/** @import { Adapter } from "./adapters.js" */

/** @typedef {{ status: string, fencingToken: bigint, body: Buffer }} Outcome */
/**
 * @typedef {{ type: "update", actor: string, fencingToken: bigint, sequence: number, body: Buffer, status?: never }
 *   | { type: "event", actor: string, cursor: string, body: Buffer, status?: never }
 *   | { type: "position", actor: string, cursor: string, isGap: boolean, status?: never }
 *   | { type: "outcome", actor: string } & Outcome
 *   | { type: "detached" | "ended" | "refused" | "connected" | "disconnected", actor?: string, status?: string }
 * } ClientEvent
 */
/**
 * @typedef {object} DriverOptions
 * @property {string[]} urls
 * @property {() => string | undefined} getToken Returns "-" to fail, and undefined for no answer.
 * @property {boolean} [discoversGateways]
 * @property {number} [requestTimeoutMillis]
 */

/** @param {string | Uint8Array} body */
const encodeBody = (body) => Buffer.from(body).toString("base64");

export class Driver {
  /** @type {ClientEvent[]} In the order of the client's callbacks. */
  events = [];
  isConnected = false;
  #child;
  #exit;
  #getToken;
  #nextId = 1;
  /** @type {Map<string, { actor: string, resolve: (result: any) => void }>} */
  #pendingById = new Map();

  /**
   * @param {Adapter} adapter
   * @param {DriverOptions} options
   */
  constructor(adapter, { urls, getToken, discoversGateways = true, requestTimeoutMillis = 5_000 }) {
    const [file = "", ...prefix] = adapter.command;
    const options = [urls, discoversGateways, requestTimeoutMillis].map(String);
    this.name = adapter.name;
    this.#getToken = getToken;
    this.#child = spawn(file, [...prefix, ...options], { stdio: ["pipe", "pipe", "inherit"] });
    this.#exit = once(this.#child, "close");
    createInterface({ input: this.#child.stdout }).on("line", (line) => this.#handleLine(line));
  }

  /**
   * @param {string} actor
   * @param {string} method
   * @param {string | Uint8Array} [body]
   * @returns {Promise<Outcome>}
   */
  call(actor, method, body = "") {
    return this.#request("call", actor, method, encodeBody(body));
  }

  /**
   * @param {string} actor
   * @param {string} method
   * @param {string | Uint8Array} [body]
   * @returns {Promise<boolean>}
   */
  tell(actor, method, body = "") {
    return this.#request("tell", actor, method, encodeBody(body));
  }

  /**
   * @param {string} actor
   * @param {string} method
   * @param {string | Uint8Array} [body]
   * @param {{ lifetimeMillis?: number, expectsReply?: boolean }} [options]
   * @returns {Promise<Outcome>}
   */
  sendInput(actor, method, body = "", { lifetimeMillis, expectsReply = false } = {}) {
    const options = [lifetimeMillis ?? "-", expectsReply];
    return this.#request("input", actor, method, encodeBody(body), ...options);
  }

  /** @type {(actor: string) => Promise<Outcome>} */
  create = (actor) => this.#request("create", actor);
  /** @type {(actor: string) => Promise<Outcome>} */
  lookup = (actor) => this.#request("lookup", actor);
  /** @type {(actor: string) => Promise<boolean>} */
  moveNear = (actor) => this.#request("move", actor);
  /** @type {(actor: string) => void} */
  watch = (actor) => this.#writeLine("watch", actor);
  /** @type {(actor: string) => void} */
  cancelWatch = (actor) => this.#writeLine("cancel", actor);
  /** @type {(topic: string, start?: string) => void} `start` is "next", "oldest" or a cursor. */
  subscribe = (topic, start = "next") => this.#writeLine("subscribe", topic, start);
  /** @type {(topic: string) => void} */
  unsubscribe = (topic) => this.#writeLine("unsubscribe", topic);

  /** @param {string} topic */
  listTopicEntries(topic) {
    return this.events.flatMap((event) =>
      (event.type === "event" || event.type === "position") && event.actor === topic ? [event] : [],
    );
  }

  /** @param {ClientEvent["type"]} type */
  countEvents(type) {
    return this.events.filter((event) => event.type === type).length;
  }

  /** @param {string} actor */
  listUpdates(actor) {
    return this.events.flatMap((event) =>
      event.type === "update" && event.actor === actor ? [event] : [],
    );
  }

  waitUntilConnected() {
    return waitUntil(() => this.isConnected);
  }

  /** Closes the client, which must then end each message, and let its process exit. */
  async close() {
    this.#child.stdin.end();
    const [status] = await this.#exit;
    assert.equal(status, 0, `the exit status of client=${this.name}`);
    assert.deepEqual([...this.#pendingById.keys()], [], "the ids without an outcome");
  }

  /**
   * @param {string} command
   * @param {string} actor
   * @param {unknown[]} words
   */
  #request(command, actor, ...words) {
    const id = String(this.#nextId++);
    this.#writeLine(command, id, actor, ...words);
    return new Promise((resolve) => this.#pendingById.set(id, { actor, resolve }));
  }

  /** @param {unknown[]} words */
  #writeLine(...words) {
    if (this.#child.stdin.writable) {
      this.#child.stdin.write(`${words.join(" ")}\n`);
    }
  }

  /** @param {string} line */
  #handleLine(line) {
    const [type, subject = "", first = "", second = "", text = ""] = line.split(" ");
    const body = Buffer.from(text, "base64");
    if (type === "token") {
      const token = this.#getToken();
      if (token !== undefined) {
        this.#writeLine("token", token);
      }
    } else if (type === "answer") {
      this.#takePending(subject).resolve(first === "true");
    } else if (type === "outcome") {
      const { actor, resolve } = this.#takePending(subject);
      const outcome = { status: first, fencingToken: BigInt(second), body };
      this.events.push({ type, actor, ...outcome });
      resolve(outcome);
    } else if (type === "update") {
      const position = { fencingToken: BigInt(first), sequence: Number(second) };
      this.events.push({ type, actor: subject, ...position, body });
    } else if (type === "event") {
      this.events.push({
        type,
        actor: subject,
        cursor: first,
        body: Buffer.from(second, "base64"),
      });
    } else if (type === "position") {
      this.events.push({ type, actor: subject, cursor: first, isGap: second === "true" });
    } else if (type === "detached" || type === "ended") {
      this.events.push({ type, actor: subject, status: first });
    } else if (type === "refused") {
      this.events.push({ type, status: subject });
    } else if (type === "connected" || type === "disconnected") {
      this.isConnected = type === "connected";
      this.events.push({ type });
    } else {
      assert.fail(`client=${this.name} printed line=${line}`);
    }
  }

  /** @param {string} id */
  #takePending(id) {
    const pending = this.#pendingById.get(id);
    assert.ok(pending, `client=${this.name} ended id=${id} twice`);
    this.#pendingById.delete(id);
    return pending;
  }

  /** @param {NodeJS.Signals} signal */
  sendSignal(signal) {
    this.#child.kill(signal);
  }
}
