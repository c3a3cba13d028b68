// The order of one client's messages across a failover to another gateway.
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { KinetraClient } from "../../clients/javascript/src/index.js";
import { directory, findGuideCommand, runShell } from "./support.js";

const BASE_PORT = 7470;
const FIRST_GATEWAY_PORT = BASE_PORT + 2;
const SECOND_GATEWAY_PORT = BASE_PORT + 5;
const PROXY_PORT = BASE_PORT + 9;
const ACTOR = "match/order";
const CALL_TIMEOUT_MS = 60_000;
const OBSERVATION_MS = 20_000;

process.env.KINETRA_STORE_URL = `jdbc:sqlite:${directory}/store.db`;
await runShell(`${findGuideCommand("./kinetra cluster up")} --base-port ${BASE_PORT}`);

/**
 * Forwards connections to the first gateway, and those that open after `holdBytes` to the second.
 * Held bytes outlive the client's socket, like those that a kernel retransmits.
 */
async function startProxy() {
  /** @type {import("node:net").Socket[]} */
  const upstreams = [];
  let gatewayPort = FIRST_GATEWAY_PORT;
  const server = createServer((downstream) => {
    const upstream = connect(gatewayPort, "127.0.0.1");
    upstreams.push(upstream);
    upstream.on("data", (bytes) => downstream.write(bytes)).on("error", () => {});
    downstream.on("data", (bytes) => upstream.write(bytes)).on("error", () => {});
  });
  await once(server.listen(PROXY_PORT, "127.0.0.1"), "listening");
  return {
    holdBytes() {
      upstreams.forEach((upstream) => upstream.cork());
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

test("an older message never overwrites a confirmed call", async (context) => {
  const proxy = await startProxy();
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
