// Keeps 800 inputs of each client in flight while its gateways are frozen and killed, and checks that
// each event arrives once and in order. Run clients/conformance/build first.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { ADAPTERS } from "../../clients/conformance/lib/adapters.js";
import { Cluster } from "../../clients/conformance/lib/cluster.js";
import { Driver } from "../../clients/conformance/lib/driver.js";
import { waitUntil } from "../../clients/conformance/lib/wait.js";

const cluster = new Cluster();
let isRunning = true;

async function runTopic(client, topic) {
  client.subscribe(topic);
  await waitUntil(() => client.listTopicEntries(topic).length);
  let count = 0;
  const sendInputs = async () => {
    while (isRunning) {
      const { status, body } = await client.sendInput(topic, "append", `${++count}`);
      assert.equal(status, "ok", String(body));
    }
  };
  await Promise.all(Array.from({ length: 100 }, sendInputs));
  const listEvents = () => client.listTopicEntries(topic).filter(({ type }) => type === "event");
  await waitUntil(() => listEvents().length >= count);
  assert.ok(listEvents().every(({ body }, index) => JSON.parse(body).number === index + 1));
  assert.ok(listEvents().length === count && !client.events.some(({ isGap }) => isGap));
  return count;
}

async function runClient(adapter) {
  const getToken = () => cluster.issueToken(adapter.name, { role: "service" });
  const urls = [3, 2, 0].map((node) => cluster.getGatewayUrl(node));
  const client = new Driver(adapter, { urls, getToken, discoversGateways: false });
  const kinds = ["durable-topic", "replicated-topic"];
  const topics = Array.from({ length: 8 }, (_, index) => `${kinds[index % 2]}/${adapter.name}${index}`);
  const counts = await Promise.all(topics.map((topic) => runTopic(client, topic)));
  const total = counts.reduce((sum, count) => sum + count);
  console.log(`${adapter.name}: ${total} inputs, ${client.countEvents("connected")} connections`);
  await client.close();
}

async function injectFaults() {
  const startMs = performance.now();
  for (const [fault, node] of [["freeze", 3], ["resume", 3], ["kill", 2]]) {
    await sleep(8_000);
    await cluster.runCommand(fault, cluster.getAddress(node));
  }
  await sleep(8_000);
  isRunning = false;
  console.log(`${Math.round((performance.now() - startMs) / 1000)} s`);
}

await cluster.start(4);
try {
  await Promise.all([injectFaults(), ...ADAPTERS.map(runClient)]);
} finally {
  await cluster.stop();
}
