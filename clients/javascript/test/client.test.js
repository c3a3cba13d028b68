// What only this client has. The conformance suite tests the protocol's rules.
import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeFrames, encodeFrames, WELCOME } from "../../conformance/lib/frames.js";
import { waitUntil } from "../../conformance/lib/wait.js";
import { GatewayList } from "../src/gateways.js";
import { Decimal, KinetraClient } from "../src/index.js";

/** @import { Frame } from "../../conformance/lib/frames.js" */

const TOKEN = 2n ** 60n;
const ACTOR = "match/a";

/**
 * Returns a connected client, whose socket has only the standard's members.
 *
 * @param {import("node:test").TestContext} context
 */
async function startFixture(context) {
  /** @type {Frame[]} */
  const frames = [];
  /** @type {string[]} */
  const reasons = [];
  const target = new EventTarget();
  /** @param {Frame[]} frames */
  const send = (...frames) =>
    target.dispatchEvent(
      new MessageEvent("message", { data: new Uint8Array(encodeFrames(frames)).buffer }),
    );
  class FakeSocket {
    addEventListener = target.addEventListener.bind(target);
    close = () => {};
    /** @param {Uint8Array} message */
    send = (message) => frames.push(...decodeFrames(message));

    constructor() {
      setTimeout(() => {
        target.dispatchEvent(new Event("open"));
        send(WELCOME, { type: "PING" });
      });
    }
  }
  const client = new KinetraClient({
    urls: ["http://gateway.test"],
    WebSocket: FakeSocket,
    onRefused: ({ reason }) => reasons.push(reason),
  });
  context.after(() => {
    client.close();
    target.dispatchEvent(new Event("close"));
  });
  await waitUntil(() => client.isConnected);
  return { client, frames, reasons, send };
}

test("sends and receives numbers exactly, also as a whole body", async (context) => {
  const { client, frames, send } = await startFixture(context);
  const record = {
    id: 76561197960287931n,
    numbers: [-(2n ** 63n), Number.MAX_SAFE_INTEGER, 0.12345678901234566, 1e300],
    texts: ['\\":76561197960287931', "bigint0:1", "bigint1:"],
  };
  for (const value of [record, record.id, new Decimal("0.12345678901234567890"), null, undefined]) {
    const call = client.call(ACTOR, "echo", value);
    send({ ...frames.at(-1), type: "RESULT" });
    assert.deepEqual(await call, { outcome: "ok", value, fencingToken: 0n });
  }
  assert.match(String(frames.at(-5)?.body), /^{"id":76561197960287931,/);
});

test("sends a traceparent just before its call", async (context) => {
  const { client, frames } = await startFixture(context);
  void client.call(ACTOR, "traced", undefined, { traceparent: "00-a-b-01" });
  void client.call(ACTOR, "plain");
  assert.deepEqual(
    frames.slice(-3).map((frame) => frame.traceparent ?? frame.method),
    ["00-a-b-01", "traced", "plain"],
  );
});

test("counts a suspension in a lifetime, and sends no time of the wall clock", async (context) => {
  const { client, frames, send } = await startFixture(context);
  const waitingInput = client.sendInput("match/b", "move", 1, { lifetimeMillis: 60_000 });
  void client.sendInput(ACTOR, "move", 1, { lifetimeMillis: 60_000 });

  const getWallMillis = Date.now;
  context.mock.method(Date, "now", () => getWallMillis() + 600_000);
  void client.sendInput(ACTOR, "move", 2, { lifetimeMillis: 60_000 });
  send({ type: "PING" }, { type: "SESSION", channel: 2, session: "01" });

  const [pong, before, after] = frames.slice(-3);
  const pongMillis = Number(pong?.client_millis);
  assert.ok(pongMillis <= performance.now());
  assert.ok(Number(before?.expiry_millis) < pongMillis);
  assert.ok(Number(after?.expiry_millis) > pongMillis);
  assert.ok(Number(after?.expiry_millis) <= pongMillis + 60_000);
  assert.equal(/** @type {any} */ (await waitingInput).reason, "expired");
});

test("lets JSON.stringify write an outcome", async (context) => {
  const { client, send } = await startFixture(context);
  const call = client.call(ACTOR, "show");
  send({ type: "RESULT", id: 1, fencing_token: TOKEN, body: "1" });
  assert.equal(JSON.stringify(await call), `{"outcome":"ok","value":1,"fencingToken":"${TOKEN}"}`);
});

test("refuses NaN and an unpaired surrogate itself", async (context) => {
  const { client, frames, reasons } = await startFixture(context);
  for (const [actor, body] of /** @type {const} */ ([
    [ACTOR, { x: NaN }],
    [ACTOR, [-Infinity]],
    ["match/\ud800", 1],
  ])) {
    for (const outcome of [
      client.call(actor, "move", body),
      client.sendInput(actor, "move", body),
    ]) {
      assert.equal(Object(await outcome).reason, "malformed");
    }
    client.tell(actor, "move", body);
  }
  await waitUntil(() => reasons.length === 3);
  assert.deepEqual(reasons, Array(3).fill("malformed"));
  assert.equal(frames.at(-1)?.type, "PONG");
  assert.throws(() => client.sendInput(ACTOR, "move", 1, { lifetimeMillis: NaN }), RangeError);
});

test("shares no bytes with the program", async (context) => {
  const { client, frames, send } = await startFixture(context);
  const body = Buffer.from("sent");
  void client.sendInput(ACTOR, "move", body);
  body.fill(0);
  send({ type: "SESSION", channel: 1, session: "one" });
  assert.equal(String(frames.at(-1)?.body), "sent");

  /** @type {string[]} */
  const texts = [];
  /** @param {{ value: Uint8Array }} update */
  const onUpdate = ({ value }) => {
    texts.push(String(Buffer.from(value)));
    value.fill(0);
  };
  client.watch(ACTOR, { onUpdate }, { format: "bytes" });
  send({ type: "STATE", channel: 2, body: "abc" });
  await waitUntil(() => texts.length === 1);
  send({ type: "DELTA", channel: 2, sequence_step: 1 });
  await waitUntil(() => texts.length === 2);
  assert.deepEqual(texts, ["abc", "abc"]);
});

test("names the option for a reply or an update that is not JSON", async (context) => {
  const { client, frames, reasons, send } = await startFixture(context);
  client.watch(ACTOR, { onUpdate: () => assert.fail() });
  const call = client.call(ACTOR, "show");
  send({ type: "STATE", channel: 1, body: "{" }, { type: "RESULT", id: 1, body: "{" });

  assert.deepEqual(await call, {
    outcome: "unknown",
    message: 'the reply is not JSON; set format to "bytes"',
  });
  assert.deepEqual([reasons, frames.at(-1)?.type], [["malformed"], "CLOSE"]);
});

test("keeps the order of one message's updates and replies, and stops at a cancellation", async (context) => {
  const { client, send } = await startFixture(context);
  /** @type {unknown[]} */
  const values = [];
  const watch = client.watch(ACTOR, {
    onUpdate: ({ value }) => values.push(value) === 3 && watch.cancel(),
  });
  const call = client.call(ACTOR, "show").then((outcome) => values.push(Object(outcome).value));
  const state = { type: "STATE", channel: 1 };
  send(
    { ...state, body: "1" },
    { type: "RESULT", id: 1, body: "2" },
    { ...state, body: "3" },
    { ...state, body: "4" },
  );

  await call;
  assert.deepEqual(values, [1, 2, 3]);
});

test("reports a socket that cannot be created, and tries again", async (context) => {
  let refusalCount = 0;
  const client = new KinetraClient({
    urls: ["http://gateway.test"],
    WebSocket: /** @type {any} */ (Symbol),
    onRefused: () => refusalCount++,
  });
  context.after(() => client.close());
  await waitUntil(() => refusalCount >= 2);
});

test("names a malformed gateway URL", () => {
  for (const url of ["", "localhost:7402", "ftp://a", "http://a b"]) {
    assert.throws(() => new KinetraClient({ urls: [url] }), /must be a URL such as/);
  }
});

test("tries named gateways before former ones, of which it keeps the latest 16", () => {
  const list = new GatewayList(["http://configured"]);
  for (let index = 0; index < 100; index++) {
    list.addNamedUrls([`http://gateway-${index}`]);
  }
  const hosts = Array.from({ length: list.length }, () => {
    list.selectNext(0);
    return new URL(list.currentUrl).host;
  });
  const expected = Array.from({ length: 17 }, (_, age) => `gateway-${99 - age}`);
  assert.deepEqual(hosts, [...expected, "configured"]);
});

test("prefers a gateway again some time after it failed, and none without TLS", () => {
  const gateways = new GatewayList(["https://a.test"]);
  gateways.tryPrefer("https://b.test", 0);
  gateways.selectNext(0);
  gateways.selectNext(0);

  assert.equal(gateways.tryPrefer("https://b.test", 14_999), false);
  assert.equal(gateways.tryPrefer("https://b.test", 15_000), true);
  assert.equal(gateways.tryPrefer("http://c.test", 0), false);
});
