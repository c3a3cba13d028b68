// The client of release 0.3.0, which gateways serve until `cluster upgrade`.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket, WebSocketServer } from "ws";
import { GatewayList } from "../../kinetra-gateway/src/main/resources/io/kinetra/gateway/client-0.3.0/gateways.js";
import { KinetraClient } from "../../kinetra-gateway/src/main/resources/io/kinetra/gateway/client-0.3.0/index.js";

/** @typedef {{ op: string, id?: number, token?: string, body?: unknown, deadline?: number }} Request */

/** Above 2^53, where neighbouring integers are equal as JavaScript numbers. */
const TOKEN = 2n ** 60n;

/** A server whose messages the test chooses. It accepts hellos and pings unless it is silent. */
class ScriptedGateway {
  server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  /** @type {Request[]} */
  requests = [];
  isSilent = false;
  url = "";
  /** @type {object} */
  helloValue = {};

  /** @param {import("node:test").TestContext} context */
  static async start(context) {
    const gateway = new ScriptedGateway();
    gateway.server.on("connection", (socket) =>
      socket.on("message", (data) => gateway.#handleRequest(JSON.parse(String(data)))),
    );
    await once(gateway.server, "listening");
    const address = /** @type {import("node:net").AddressInfo} */ (gateway.server.address());
    gateway.url = `http://127.0.0.1:${address.port}`;
    context.after(() => gateway.stop());
    return gateway;
  }

  /** @param {Request} request */
  #handleRequest(request) {
    if (this.isSilent) {
      return;
    }
    if (request.op === "hello" && request.token === "expired") {
      this.sendResult(request, { outcome: "refused", reason: "unauthenticated", message: "" });
    } else if (request.op === "hello" || request.op === "ping") {
      this.sendResult(request, { outcome: "ok", value: this.helloValue });
    } else {
      this.requests.push(request);
    }
  }

  async takeRequest() {
    await waitUntil(() => this.requests.length > 0);
    return /** @type {Request} */ (this.requests.shift());
  }

  /** @param {object} message */
  send(message) {
    this.server.clients.forEach((socket) => socket.send(JSON.stringify(message)));
  }

  /**
   * @param {Request} request
   * @param {object} fields
   */
  sendResult(request, fields) {
    this.send({ op: "result", id: request.id, ...fields });
  }

  /**
   * @param {bigint} token
   * @param {number} sequence
   * @param {string} value
   */
  sendUpdate(token, sequence, value) {
    this.send({ op: "update", actor: "match/a", fencing_token: String(token), sequence, value });
  }

  stop() {
    this.server.clients.forEach((socket) => socket.terminate());
    this.server.close();
  }
}

/** @param {() => boolean} condition */
async function waitUntil(condition) {
  for (let attempt = 0; !condition(); attempt++) {
    assert.ok(attempt < 4_000, `timeout while waiting for ${condition}`);
    await sleep(5);
  }
}

/**
 * @param {import("node:test").TestContext} context
 * @param {Partial<import("../../kinetra-gateway/src/main/resources/io/kinetra/gateway/client-0.3.0/index.js").ClientOptions>} [options]
 */
async function startFixture(context, options) {
  const first = await ScriptedGateway.start(context);
  const second = await ScriptedGateway.start(context);
  const client = new KinetraClient({ urls: [first.url, second.url], WebSocket, ...options });
  context.after(() => client.close());
  return { first, second, client };
}

/** @param {KinetraClient} client */
function recordWatch(client) {
  /** @type {unknown[]} */
  const events = [];
  client.watch("match/a", {
    onUpdate: (update) => events.push(update.value),
    onDetached: () => events.push("detached"),
    onRefused: (refusal) => events.push(refusal.reason),
  });
  return events;
}

test("renews a watch on the next gateway and never goes back", async (context) => {
  const { first, second, client } = await startFixture(context);
  const events = recordWatch(client);
  first.sendResult(await first.takeRequest(), { outcome: "ok" });
  first.sendUpdate(TOKEN, 9, "old activation");
  first.sendUpdate(TOKEN + 1n, 2, "successor");
  first.sendUpdate(TOKEN + 1n, 2, "duplicate");
  await waitUntil(() => events.includes("successor"));
  first.stop();

  assert.equal((await second.takeRequest()).op, "watch");
  second.sendUpdate(TOKEN, 10, "replaced");
  second.sendUpdate(TOKEN + 1n, 1, "earlier");
  second.sendUpdate(TOKEN + 1n, 3, "later");
  await waitUntil(() => events.includes("later"));
  assert.deepEqual(events, ["old activation", "successor", "detached", "later"]);
});

test("sends deadlines on the gateway's clock, and pings when one was missed", async (context) => {
  const { first, client } = await startFixture(context, { silenceTimeoutMillis: 40_000 });
  await waitUntil(() => client.isConnected);
  const [socket] = first.server.clients;
  assert.ok(socket);
  client.tell("match/a", "move");
  const { deadline = NaN } = await first.takeRequest();
  assert.ok(deadline > 30_000 && deadline < 3_600_000, `deadline=${deadline}`);

  // The second clock was delayed on its way, so the first stays the better bound.
  for (const clock of [3_600_000, 1]) {
    const received = once(socket, "message");
    first.send({ op: "late", clock });
    const ping = JSON.parse(String((await received)[0]));
    assert.equal(ping.op, "ping");
    assert.ok(ping.deadline > 3_630_000, `deadline=${ping.deadline}`);
  }
});

test("extends its deadline by the time for which its messages were held", async (context) => {
  const { first, second, client } = await startFixture(context, { silenceTimeoutMillis: 1_000 });
  await waitUntil(() => client.isConnected);
  const [socket] = first.server.clients;
  assert.ok(socket);
  const startMillis = performance.now();
  first.isSilent = true;
  let deadline = 0;
  socket.on("message", (data) => (deadline = JSON.parse(String(data)).deadline));
  first.send({ op: "late", clock: 3_600_000, held: 3_000 });

  await waitUntil(() => second.server.clients.size > 0);
  assert.ok(deadline > 3_603_000, `deadline=${deadline}`);
  assert.ok(performance.now() - startMillis > 3_000);
});

/**
 * Returns a client that has a watch on both gateways, because the first is completing an update.
 *
 * @param {import("node:test").TestContext} context
 */
async function startClosingFixture(context) {
  const { first, second, client } = await startFixture(context, { silenceTimeoutMillis: 60_000 });
  const events = recordWatch(client);
  first.sendResult(await first.takeRequest(), { outcome: "ok" });
  first.sendUpdate(TOKEN, 1, "running");
  const call = client.call("match/b", "move");
  first.send({ op: "closing", tell_count: 0, updates_follow: true });
  assert.equal((await call).outcome, "refused");
  second.sendResult(await second.takeRequest(), { outcome: "ok" });
  return { first, second, client, events };
}

test("fails over while a closing gateway completes a last update", async (context) => {
  const { first, second, client, events } = await startClosingFixture(context);
  second.send({ op: "detached", actor: "match/a" });
  const call = client.call("match/b", "move");
  second.sendResult(await second.takeRequest(), { outcome: "ok" });
  assert.equal((await call).outcome, "ok");

  first.sendUpdate(TOKEN, 2, "finished");
  first.server.clients.forEach((socket) => socket.close(4503));

  await waitUntil(() => events.includes("detached"));
  assert.deepEqual(events, ["running", "finished", "detached"]);
  assert.ok(client.isConnected);
});

test("ignores a closing gateway once the next one has sent an update", async (context) => {
  const { first, second, events } = await startClosingFixture(context);
  second.sendUpdate(TOKEN + 1n, 1, "successor");
  await waitUntil(() => events.includes("successor"));

  first.sendUpdate(TOKEN, 2, "finished");
  first.send({ op: "detached", actor: "match/a" });
  first.server.clients.forEach((socket) => socket.close(4503));
  await waitUntil(() => first.server.clients.size === 0);
  second.sendUpdate(TOKEN + 1n, 2, "later");

  await waitUntil(() => events.includes("later"));
  assert.deepEqual(events, ["running", "detached", "successor", "later"]);
});

test("closes the socket of a closing gateway too", async (context) => {
  const { first, client } = await startClosingFixture(context);
  client.close();
  await waitUntil(() => first.server.clients.size === 0);
});

test("fences updates by replies, and replies by updates", async (context) => {
  const { first, client } = await startFixture(context);
  const events = recordWatch(client);
  await first.takeRequest();
  const call = client.call("match/a", "move");
  const lateCall = client.call("match/a", "move");
  const reply = { outcome: "ok", fencing_token: String(TOKEN + 1n), value: 7 };
  first.sendResult(await first.takeRequest(), reply);
  first.sendUpdate(TOKEN, 1, "replaced");
  first.sendUpdate(TOKEN + 2n, 1, "current");
  first.sendResult(await first.takeRequest(), reply);

  assert.deepEqual(await call, { outcome: "ok", value: 7, fencingToken: TOKEN + 1n });
  assert.equal((await lateCall).outcome, "unknown");
  assert.deepEqual(events, ["current"]);
});

test("leaves a silent gateway, and reports its calls as unknown without repeating them", async (context) => {
  const { first, second, client } = await startFixture(context, { silenceTimeoutMillis: 1_000 });
  const lostCall = client.call("match/a", "move", 1);
  await first.takeRequest();
  first.isSilent = true;
  assert.equal((await lostCall).outcome, "unknown");

  void client.call("match/a", "move", 2);
  assert.equal((await second.takeRequest()).body, 2);
});

test("refuses a call that crossed the close of a draining gateway", async (context) => {
  const { first, client } = await startFixture(context);
  const call = client.call("match/a", "move");
  await first.takeRequest();
  first.server.clients.forEach((socket) => socket.close(4503));
  assert.equal((await call).outcome, "refused");
});

test("refuses what it could not send", async (context) => {
  const { client } = await startFixture(context, { token: "expired", requestTimeoutMillis: 50 });
  assert.equal(client.tell("match/a", "move"), false);
  assert.deepEqual(await client.call("match/a", "move"), {
    outcome: "refused",
    reason: "unavailable",
    message: "no gateway is connected",
  });
});

test("asks for a new token after a refused hello", async (context) => {
  const tokens = ["expired", "valid"];
  /** @type {string[]} */
  const reasons = [];
  const { client } = await startFixture(context, {
    token: async () => tokens.shift() ?? "",
    onRefused: (refusal) => reasons.push(refusal.reason),
  });
  await waitUntil(() => client.isConnected);
  assert.deepEqual(reasons, ["unauthenticated"]);
});

test("repeats a watch after a transient refusal and ends it after a permanent one", async (context) => {
  const { first, client } = await startFixture(context);
  const events = recordWatch(client);
  for (const reason of ["rate_limited", "forbidden"]) {
    first.sendResult(await first.takeRequest(), { outcome: "refused", reason, message: "" });
  }
  await waitUntil(() => events.length > 0);
  assert.deepEqual(events, ["forbidden"]);
});

test("fails over to a gateway that the first one has named", async (context) => {
  const first = await ScriptedGateway.start(context);
  const second = await ScriptedGateway.start(context);
  first.helloValue = { other_gateways: [second.url] };
  const client = new KinetraClient({ urls: [first.url], WebSocket });
  context.after(() => client.close());
  recordWatch(client);
  await first.takeRequest();
  first.stop();
  assert.equal((await second.takeRequest()).op, "watch");
});

test("fails over to a gateway that was named after the hello, or only earlier", async (context) => {
  for (const isStillNamed of [true, false]) {
    const first = await ScriptedGateway.start(context);
    const second = await ScriptedGateway.start(context);
    const client = new KinetraClient({ urls: [first.url], WebSocket });
    context.after(() => client.close());
    const events = recordWatch(client);
    await first.takeRequest();
    first.send({ op: "gateways", other_gateways: [second.url] });
    first.send({ op: "gateways", other_gateways: isStillNamed ? [second.url] : [] });
    first.sendUpdate(TOKEN, 1, "after the lists");
    await waitUntil(() => events.length > 0);
    first.stop();
    assert.equal((await second.takeRequest()).op, "watch");
  }
});

test("tries named gateways before former ones, of which it keeps the latest 16", () => {
  const list = new GatewayList(["http://configured"]);
  for (let index = 0; index < 100; index++) {
    list.addNamedUrls([`http://gateway-${index}`]);
  }
  const hosts = Array.from({ length: list.length }, () => {
    list.selectNext();
    return new URL(list.currentUrl).host;
  });
  const expected = Array.from({ length: 17 }, (_, age) => `gateway-${99 - age}`);
  assert.deepEqual(hosts, [...expected, "configured"]);
});

test("moves near an actor once its pending calls have ended", async (context) => {
  const { first, second, client } = await startFixture(context);
  const pending = client.call("match/a", "slow");
  const slowRequest = await first.takeRequest();
  const move = client.moveNear("match/a");
  first.sendResult(await first.takeRequest(), { outcome: "ok", value: { gateway: second.url } });
  assert.equal(await move, true);
  const repeatedMove = client.moveNear("match/a");
  first.sendResult(slowRequest, { outcome: "ok", value: 1, fencing_token: "0" });

  assert.equal((await pending).outcome, "ok");
  second.sendResult(await second.takeRequest(), { outcome: "ok", value: { gateway: second.url } });
  assert.equal(await repeatedMove, false);
});

test("reports a watch that the gateway has ended", async (context) => {
  const { first, client } = await startFixture(context);
  const events = recordWatch(client);
  first.sendResult(await first.takeRequest(), { outcome: "ok" });
  first.send({
    op: "ended",
    actor: "match/a",
    outcome: "refused",
    reason: "forbidden",
    message: "",
  });
  await waitUntil(() => events.includes("forbidden"));
});

test("lets JSON.stringify write an outcome", async (context) => {
  const { first, client } = await startFixture(context);
  const outcome = client.call("match/a", "show");
  first.sendResult(await first.takeRequest(), {
    outcome: "ok",
    value: 1,
    fencing_token: `${TOKEN}`,
  });
  assert.equal(
    JSON.stringify(await outcome),
    `{"outcome":"ok","value":1,"fencingToken":"${TOKEN}"}`,
  );
});

test("names a malformed gateway URL", () => {
  for (const url of ["", "localhost:7402", "ftp://a", "http://a b"]) {
    assert.throws(() => new KinetraClient({ urls: [url], WebSocket }), /must be a URL such as/);
  }
});

test("accepts a lower token that answers a later request", async (context) => {
  const { first, client } = await startFixture(context);
  for (const token of [TOKEN + 1n, TOKEN]) {
    const call = client.call("match/a", "move");
    first.sendResult(await first.takeRequest(), { outcome: "ok", fencing_token: String(token) });
    assert.equal((await call).outcome, "ok");
  }
});

test("delivers an update with a lower token once a lookup names its sender", async (context) => {
  const { first, client } = await startFixture(context);
  const events = recordWatch(client);
  first.sendResult(await first.takeRequest(), { outcome: "ok" });
  first.sendUpdate(TOKEN + 1n, 5, "loser");
  first.sendUpdate(TOKEN - 1n, 9, "replaced");
  first.sendResult(await first.takeRequest(), { outcome: "ok", fencing_token: String(TOKEN + 1n) });
  first.sendUpdate(TOKEN, 1, "winner");
  first.sendResult(await first.takeRequest(), { outcome: "ok", fencing_token: String(TOKEN) });

  await waitUntil(() => events.includes("winner"));
  assert.deepEqual(events, ["loser", "detached", "winner"]);
});

test("stays connected and gets results while a long update arrives in parts", async (context) => {
  const { first, client } = await startFixture(context, { silenceTimeoutMillis: 1_000 });
  const events = recordWatch(client);
  first.sendResult(await first.takeRequest(), { outcome: "ok" });
  const call = client.call("match/b", "move").then(({ outcome }) => events.push(outcome));
  const request = await first.takeRequest();
  first.isSilent = true;
  const update = { op: "update", actor: "match/a", fencing_token: "1", sequence: 1, value: "é" };
  const bytes = Buffer.from(JSON.stringify(update));
  for (const [index, byte] of bytes.entries()) {
    const flags = index === bytes.length - 1 ? 3 : 2;
    first.server.clients.forEach((socket) => socket.send(Buffer.of(flags, byte)));
    if (index === 10) {
      first.sendResult(request, { outcome: "ok" });
    }
    await sleep(25);
  }

  await call;
  await waitUntil(() => events.length >= 2);
  assert.deepEqual(events, ["ok", "é"]);
});

test("reports each one-way message that a closing gateway has not read", async (context) => {
  /** @type {string[]} */
  const reasons = [];
  const { first, client } = await startFixture(context, {
    onRefused: (refusal) => reasons.push(refusal.reason),
  });
  await waitUntil(() => client.isConnected);
  [1, 2, 3].forEach((body) => client.tell("match/a", "move", body));
  const call = client.call("match/a", "move");
  first.send({ op: "closing", tell_count: 1 });
  first.server.clients.forEach((socket) => socket.close(4503));

  await call;
  assert.deepEqual(reasons, ["unavailable", "unavailable"]);
});

test("prefers a gateway again some time after it failed", (context) => {
  context.mock.timers.enable({ apis: ["Date"] });
  const gateways = new GatewayList(["http://a.test"]);
  gateways.tryPrefer("http://b.test");
  gateways.selectNext();
  gateways.selectNext();

  assert.equal(gateways.tryPrefer("http://b.test"), false);
  context.mock.timers.tick(15_000);
  assert.equal(gateways.tryPrefer("http://b.test"), true);
});

test("asks for a token again if the first request never ends", async (context) => {
  let callCount = 0;
  const { client } = await startFixture(context, {
    token: () => (callCount++ === 0 ? new Promise(() => {}) : "valid"),
    requestTimeoutMillis: 100,
  });
  await waitUntil(() => client.isConnected);
});

test("sends and receives integers beyond 2^53 exactly", async (context) => {
  const { first, client } = await startFixture(context);
  first.server.on("connection", (socket) =>
    socket.on("message", (data) => {
      const [, id, body] = /^{"id":(\d+),"op":"call".*?"body":(.*)}$/.exec(String(data)) ?? [];
      if (id !== undefined) {
        assert.match(String(body), /^{"id":76561197960287931,/);
        socket.send(`{"op":"result","id":${id},"outcome":"ok","value":${body}}`);
      }
    }),
  );
  const body = {
    id: 76561197960287931n,
    numbers: [-(2n ** 63n), Number.MAX_SAFE_INTEGER, 0.12345678901234566, 1e300],
    texts: ['\\":76561197960287931', "bigint0:1", "bigint1:"],
  };
  // The first call waits for the connection.
  for (let index = 0; index < 2; index++) {
    const result = await client.call("match/a", "echo", body);
    assert.deepEqual(result.outcome === "ok" && result.value, body);
  }
});

test("repeats only the renewal of a watch whose authorization hook has failed", async (context) => {
  const { first, second, client } = await startFixture(context);
  const failure = { outcome: "refused", reason: "internal_error", message: "" };
  /** @type {string[]} */
  const endedActors = [];
  for (const actor of ["match/a", "match/b"]) {
    client.watch(actor, { onUpdate: () => {}, onRefused: () => endedActors.push(actor) });
  }
  first.sendResult(await first.takeRequest(), { outcome: "ok" });
  first.sendResult(await first.takeRequest(), failure);
  await waitUntil(() => endedActors.length > 0);

  first.stop();
  second.sendResult(await second.takeRequest(), failure);
  await waitUntil(() => second.requests.length > 0 || endedActors.length > 1);

  assert.deepEqual(endedActors, ["match/b"]);
});

test("closes with a handshake, so that no reset discards its one-way messages", async (context) => {
  const { first, client } = await startFixture(context);
  await waitUntil(() => client.isConnected);
  const [socket] = first.server.clients;
  const closing = once(/** @type {WebSocket} */ (socket), "close");

  client.tell("match/a", "steer", 1);
  client.close();

  const [code] = await closing;
  assert.equal(code, 1005, "the code of a close frame without a status");
  assert.equal(first.requests.length, 1);
});
