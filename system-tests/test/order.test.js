// The order of one client's messages across a failover to another gateway.
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { KinetraClient } from "../../clients/javascript/src/index.js";
import { directory, findGuideCommand, runShell, startExtraNode } from "./support.js";

const BASE_PORT = 7470;
const FIRST_GATEWAY_PORT = BASE_PORT + 2;
const SECOND_GATEWAY_PORT = BASE_PORT + 5;
const THIRD_GATEWAY_PORT = BASE_PORT + 8;
const PROXY_PORT = BASE_PORT + 9;
const FROZEN_NODE_PORT = BASE_PORT + 10;
const ACTOR = "match/order";
const CALL_TIMEOUT_MS = 60_000;
const OBSERVATION_MS = 20_000;

process.env.KINETRA_STORE_URL = `jdbc:sqlite:${directory}/store.db`;
await runShell(`${findGuideCommand("./kinetra cluster up")} --base-port ${BASE_PORT}`);

/**
 * Forwards connections to the first gateway, and those that open after `holdBytes` to the second.
 * Held bytes outlive the client's socket, like those that a kernel retransmits.
 *
 * @param {number} gatewayPort The port of the first gateway.
 */
async function startProxy(gatewayPort) {
  /** @type {import("node:net").Socket[]} */
  const upstreams = [];
  /** @type {import("node:net").Socket[]} */
  const downstreams = [];
  const server = createServer((downstream) => {
    const upstream = connect(gatewayPort, "127.0.0.1");
    upstreams.push(upstream);
    downstreams.push(downstream);
    upstream.on("data", (bytes) => downstream.write(bytes)).on("error", () => {});
    downstream.on("data", (bytes) => upstream.write(bytes)).on("error", () => {});
  });
  await once(server.listen(PROXY_PORT, "127.0.0.1"), "listening");
  return {
    holdBytes() {
      upstreams.forEach((upstream) => upstream.cork());
      gatewayPort = SECOND_GATEWAY_PORT;
    },
    /** Ends the client's side of each connection, as a load balancer does that removes a gateway. */
    resetClients() {
      downstreams.forEach((downstream) => downstream.resetAndDestroy());
      gatewayPort = SECOND_GATEWAY_PORT;
    },
    releaseBytes: () => upstreams.forEach((upstream) => upstream.uncork()),
    close() {
      server.close();
      upstreams.forEach((upstream) => upstream.destroy());
    },
  };
}

/**
 * Repeats an idempotent call until it is confirmed, and returns the player's `directionX`.
 *
 * @param {KinetraClient} client
 * @param {string} method
 * @param {object} [body]
 */
async function callUntilConfirmed(client, method, body) {
  const deadlineMs = Date.now() + CALL_TIMEOUT_MS;
  while (true) {
    const result = await client.call(ACTOR, method, body);
    const directionX = result.outcome === "ok" && Object(result.value).you?.directionX;
    if (typeof directionX === "number") {
      return directionX;
    }
    if (Date.now() > deadlineMs) {
      throw new Error(`method=${method} returned no direction: ${JSON.stringify(result)}`);
    }
    await sleep(100);
  }
}

/**
 * @param {import("node:test").TestContext} context
 * @param {number} gatewayPort
 */
async function connectThroughProxy(context, gatewayPort) {
  const proxy = await startProxy(gatewayPort);
  const client = new KinetraClient({
    urls: [`http://127.0.0.1:${PROXY_PORT}`],
    player: "ada",
    discoversGateways: false, // Every connection must pass through the proxy.
    WebSocket,
  });
  context.after(() => {
    client.close();
    proxy.close();
  });
  await callUntilConfirmed(client, "steer", { x: 0, y: 0 });
  return { proxy, client };
}

/** Returns the number of one-way messages that the hosts have dropped as unavailable. */
async function countDeadLetters() {
  let count = 0;
  for (const port of [FIRST_GATEWAY_PORT, SECOND_GATEWAY_PORT, THIRD_GATEWAY_PORT]) {
    const metrics = await (await fetch(`http://127.0.0.1:${port}/metrics`)).text();
    count += Number(/dead_letters_total{.*"unavailable".*} (\S+)/i.exec(metrics)?.[1] ?? 0);
  }
  return count;
}

test("an older message never overwrites a confirmed call", async (context) => {
  const { proxy, client } = await connectThroughProxy(context, FIRST_GATEWAY_PORT);

  proxy.holdBytes();
  client.tell(ACTOR, "steer", { x: -1, y: 0 });
  assert.equal((await client.call(ACTOR, "steer", { x: -1, y: 0 })).outcome, "unknown");
  let directionX = await callUntilConfirmed(client, "steer", { x: 1, y: 0 });
  assert.ok(directionX > 0, "the newer call takes effect");
  client.watch(ACTOR, { onUpdate() {} }); // The match removes a player who is not connected.
  proxy.releaseBytes();

  const deadlineMs = Date.now() + OBSERVATION_MS;
  while (directionX === 1 && Date.now() < deadlineMs) {
    await sleep(100);
    directionX = await callUntilConfirmed(client, "show");
  }
  assert.equal(directionX, 1, "an older message was handled last");
});

test("a host drops the messages of a gateway that was frozen", async (context) => {
  const gateway = startExtraNode(FROZEN_NODE_PORT, "--roles=gateway");
  const exit = once(gateway, "exit");
  context.after(async () => {
    gateway.kill("SIGCONT");
    gateway.kill("SIGTERM"); // It leaves the view, so that the cluster's stop does not await it.
    await exit;
  });
  const readinessUrl = `http://127.0.0.1:${FROZEN_NODE_PORT + 2}/health/ready`;
  while (!(await fetch(readinessUrl).catch(() => undefined))?.ok) {
    assert.equal(gateway.exitCode, null);
    await sleep(100);
  }
  const { proxy, client } = await connectThroughProxy(context, FROZEN_NODE_PORT + 2);
  const initialCount = await countDeadLetters();

  // The pause is too short for an eviction, so the gateway then passes on what it finds.
  gateway.kill("SIGSTOP");
  await sleep(50);
  for (let index = 0; index < 5; index++) {
    client.tell(ACTOR, "steer", { x: -1, y: 0 });
  }
  await sleep(50);
  proxy.resetClients();
  let directionX = await callUntilConfirmed(client, "steer", { x: 1, y: 0 });
  client.watch(ACTOR, { onUpdate() {} });
  gateway.kill("SIGCONT");

  const deadlineMs = Date.now() + OBSERVATION_MS;
  let droppedCount = 0;
  while (directionX === 1 && droppedCount < 5 && Date.now() < deadlineMs) {
    await sleep(100);
    droppedCount = (await countDeadLetters()) - initialCount;
    directionX = await callUntilConfirmed(client, "show");
  }
  assert.deepEqual({ directionX, droppedCount }, { directionX: 1, droppedCount: 5 });
});
