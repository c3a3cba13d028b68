// The load: plain HTTP and WebSocket clients of every gateway, which record all that they see.
import { Agent, request as sendHttpRequest } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { KinetraClient } from "../../clients/javascript/src/index.js";
import { drawCourier } from "./delivery/couriers.js";
import { getNowMs } from "./record.js";

/** @import { Request, Update } from "./record.js" */

const TICK_MS = 10;
const TICKS_PER_ROOM = 10;
const COUNTER_COUNT = 60;
const MOVING_COUNTER_COUNT = 20;
const LEDGER_COUNT = 10;
const MAX_PENDING_COUNT = 200;
const NOT_READY_CLOSE_CODE = 4503;
const WATCHED_ACTORS = Array.from({ length: 10 }, (_, index) => `counter/${index}`);
const HTTP_METHODS = { call: "POST", tell: "POST", create: "PUT", lookup: "GET" };

/** @typedef {{expectedReason: string, actor: string, method: string, body: string}} BadRequest */

/** @type {BadRequest[]} */
const BAD_REQUESTS = [
  { expectedReason: "malformed", actor: "ledger/bad", method: "increment", body: '{"id":' },
  {
    expectedReason: "malformed",
    actor: "ledger/bad",
    method: "increment",
    body: '{"id":0,"extra":0}',
  },
  {
    expectedReason: "too_large",
    actor: "ledger/bad",
    method: "increment",
    body: `{"id":0${" ".repeat(70_000)}}`,
  },
  { expectedReason: "unknown_method", actor: "ledger/bad", method: "missing", body: '{"id":0}' },
  { expectedReason: "unknown_kind", actor: "missing/bad", method: "increment", body: '{"id":0}' },
];

/** @param {number} count */
function drawIndex(count) {
  return Math.floor(Math.random() * count);
}

/**
 * @param {Request} request
 * @param {{outcome: string, reason?: string, message?: string, fencing_token?: string, value?: any}} result
 */
function endRequest(request, { outcome, reason, message, fencing_token: token, value }) {
  if (request.outcome === undefined) {
    Object.assign(request, { endedMs: getNowMs(), outcome, reason, message, token, value });
  }
}

export class Clients {
  /** @type {Request[]} */
  requests = [];
  /** @type {Update[]} */
  updates = [];
  #roomCount = 0;
  #tickCount = 0;

  /**
   * @param {string[]} addresses of the gateways
   * @param {() => import("./schedules.js").Step | undefined} getActiveStep
   * @param {import("./schedules.js").Schedule} schedule
   */
  constructor(addresses, getActiveStep, schedule) {
    this.schedule = schedule;
    this.getActiveStep = getActiveStep;
    this.gateways = addresses.map((address, node) => new GatewayClient(this, address, node));
    this.timer = setInterval(() => this.#sendRequests(), TICK_MS);
    // The product's client is an object of the check here: it promises order across gateways.
    const urls = addresses.map((address) => `http://${address}`);
    const client = new KinetraClient({
      urls,
      player: "watcher",
      WebSocket: /** @type {any} */ (WebSocket),
    });
    for (const actor of WATCHED_ACTORS) {
      let followsDetach = false;
      client.watch(actor, {
        onDetached: () => (followsDetach = true),
        onUpdate: ({ fencingToken, sequence, value }) => {
          this.updates.push({
            connection: "library",
            actor,
            token: `${fencingToken}`,
            sequence,
            value: /** @type {any} */ (value),
            followsDetach,
          });
          followsDetach = false;
        },
      });
    }
  }

  /** Stops sending, and waits for longer than any request's deadline. */
  async stop() {
    clearInterval(this.timer);
    await sleep(4_000);
  }

  #sendRequests() {
    const step = this.getActiveStep();
    if (this.#tickCount++ % TICKS_PER_ROOM === 0) {
      const room = `room/${this.#roomCount++}`;
      this.gateways.forEach((gateway) => gateway.sendOverHttp("create", room));
      for (const badRequest of step?.kind === "garbage" ? BAD_REQUESTS : []) {
        this.gateways.forEach((gateway) =>
          gateway.sendOverHttp("call", badRequest.actor, badRequest),
        );
      }
    }
    for (const gateway of this.gateways) {
      // Back-to-back messages to one name give a reordering the chance to occur.
      const actor = this.#drawActor();
      gateway.sendOverWebSocket("tell", actor);
      gateway.sendOverWebSocket("call", actor);
      gateway.sendOverHttp(drawIndex(3) === 0 ? "lookup" : "call", this.#drawActor());
      if (this.schedule.store) {
        const courier = drawCourier();
        gateway.sendOverWebSocket("tell", courier);
        gateway.sendOverWebSocket("tell", courier);
      }
      if (step?.actor) {
        gateway.sendToHarmfulActor(step.actor);
      }
    }
  }

  #drawActor() {
    const percentile = drawIndex(100);
    if (percentile < 5) {
      return `ledger/${drawIndex(LEDGER_COUNT)}`;
    }
    if (this.schedule.hasStreams && percentile >= 75) {
      return `counter/moving-${drawIndex(MOVING_COUNTER_COUNT)}`;
    }
    return percentile < 25
      ? `room/${drawIndex(this.#roomCount)}`
      : `counter/${drawIndex(COUNTER_COUNT)}`;
  }
}

/** One WebSocket, which reconnects, and a pool of HTTP connections to one gateway. */
class GatewayClient {
  #agent = new Agent({ keepAlive: true });
  #pendingHttpCount = 0;
  #connectionCount = 0;
  /** @type {{name: string, socket: WebSocket, pending: Map<number, Request>} | undefined} */
  #connection;

  /**
   * @param {Clients} record
   * @param {string} address
   * @param {number} node
   */
  constructor(record, address, node) {
    this.record = record;
    this.address = address;
    this.node = node;
    this.#connect();
  }

  /**
   * @param {Request["operation"]} operation
   * @param {string} actor
   * @param {BadRequest} [badRequest]
   */
  sendOverHttp(operation, actor, badRequest) {
    if (this.#pendingHttpCount >= MAX_PENDING_COUNT) {
      return;
    }
    const request = this.#beginRequest(operation, actor, "http");
    request.expectedReason = badRequest?.expectedReason;
    const { method, body } = badRequest ?? {
      method: "increment",
      body: JSON.stringify({ id: request.id }),
    };
    const url = `http://${this.address}/v1/actors/${actor}${operation === "call" ? `/${method}` : ""}`;
    const options = { method: HTTP_METHODS[operation], agent: this.#agent };
    const handleError = () => endRequest(request, { outcome: "disconnected" });
    this.#pendingHttpCount++;
    sendHttpRequest(url, options, (response) => {
      let text = "";
      response.on("data", (chunk) => (text += chunk)).on("error", handleError);
      response.on("end", () => endRequest(request, JSON.parse(text)));
    })
      .on("error", handleError)
      .on("close", () => this.#pendingHttpCount--)
      .end(operation === "call" ? body : undefined);
  }

  /**
   * Calls `actor` unless that would leave too few pending requests for the other actors.
   *
   * @param {string} actor
   */
  sendToHarmfulActor(actor) {
    if (this.#pendingHttpCount < MAX_PENDING_COUNT / 2) {
      this.sendOverHttp("call", actor);
    }
  }

  /**
   * @param {Request["operation"]} operation
   * @param {string} actor
   */
  sendOverWebSocket(operation, actor) {
    const connection = this.#connection;
    if (
      connection?.socket.readyState === WebSocket.OPEN &&
      connection.pending.size < MAX_PENDING_COUNT
    ) {
      const request = this.#beginRequest(operation, actor, connection.name);
      const { id } = request;
      connection.pending.set(id, request);
      connection.socket.send(
        JSON.stringify({ op: operation, id, actor, method: "increment", body: { id } }),
      );
    }
  }

  /**
   * @param {Request["operation"]} operation
   * @param {string} actor
   * @param {string} connection
   * @returns {Request}
   */
  #beginRequest(operation, actor, connection) {
    const id = this.record.requests.length + 1;
    const request = { id, operation, actor, node: this.node, connection, sentMs: getNowMs() };
    this.record.requests.push(request);
    return request;
  }

  #connect() {
    const name = `websocket-${this.node}-${this.#connectionCount++}`;
    const socket = new WebSocket(`ws://${this.address}/v1/websocket`);
    /** @type {Map<number, Request>} */
    const pending = new Map();
    socket.on("open", () => {
      socket.send(JSON.stringify({ op: "hello", player: `player-${this.node}` }));
      WATCHED_ACTORS.forEach((actor) => socket.send(JSON.stringify({ op: "watch", actor })));
      this.#connection = { name, socket, pending };
    });
    socket.on("message", (data) => {
      const message = JSON.parse(data.toString());
      const request = pending.get(message.id);
      if (message.op === "update") {
        const { actor, fencing_token: token, sequence, value } = message;
        this.record.updates.push({ connection: name, actor, token, sequence, value });
      } else if (request) {
        pending.delete(request.id);
        endRequest(request, message);
      }
    });
    socket.on("error", () => {}); // The close event follows.
    socket.on("close", (code) => {
      const outcome = code === NOT_READY_CLOSE_CODE ? "refused" : "disconnected";
      pending.forEach((request) => endRequest(request, { outcome, reason: `close_${code}` }));
      setTimeout(() => this.#connect(), 100);
    });
  }
}
