import assert from "node:assert/strict";
import { test } from "node:test";
import { directory, enter, open, page, resolvePath, useTrace, waitForText } from "./fixture.js";
import { runKinetra } from "./harness.js";

/** @type {{ type: string, name: string, event?: string, reason?: string }[]} */
let events;

/** @param {...string} options */
async function exportEvents(...options) {
  const lines = await runKinetra("trace", "export", directory, ...options);
  return lines
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
}

/** @param {string} type */
function collectNames(type) {
  return new Set(events.filter((event) => event.type === type).map(({ name }) => name));
}

/**
 * @param {string} presentType
 * @param {string} absentType
 */
function findName(presentType, absentType) {
  const excluded = collectNames(absentType);
  const name = [...collectNames(presentType)].find((candidate) => !excluded.has(candidate));
  assert.ok(name, `the run needs a name with ${presentType} events and no ${absentType} event`);
  return name;
}

useTrace({ width: 1366, height: 650 }, async () => {
  await runKinetra("run", resolvePath("outage.yaml"), "--output", directory);
  events = await exportEvents("--types", "actor,request,one_way");
});

test("finds a name whose requests were all refused", async () => {
  const name = findName("request", "actor");
  const expected = events.filter((event) => event.name === name && event.type === "request");
  await open("");
  await enter("#search input", name);
  await waitForText("#chains h3", `Callers of ${name}: ${expected.length} request`);
  assert.deepEqual(await exportEvents("--types", "request", "--actor", name), expected);
});

test("gives no total for a name that was not traced", async () => {
  await open(`actor=${findName("actor", "request")}`);
  await waitForText("#chains h3", "its requests are not traced");
});

test("shows dropped one-way messages", async () => {
  const drops = events.filter(({ event }) => event === "dropped");
  const { name, reason } = drops[0] ?? assert.fail("the run must drop a message");
  const dropCount = drops.filter((drop) => drop.name === name && drop.reason === reason).length;
  await open(`actor=${name}`);
  await waitForText("#chains h3", ` ${dropCount} dropped (${reason})`);
  assert.deepEqual(
    await exportEvents("--types", "one_way", "--actor", name),
    events.filter((event) => event.name === name && event.type === "one_way"),
  );
});

test("says which activations the chart leaves out", async () => {
  await page.route("**/api/actor?*", async (route) => {
    const json = await (await route.fetch()).json();
    json.history.activations = Array(4).fill(json.history.activations[0]);
    await route.fulfill({ json });
  });
  await open("actor=session-0");
  await waitForText("#hidden-activations", /activations \d to \d of 4/);
});

test("gives no detection time without a crash", async () => {
  await open("");
  await waitForText("#figures", "No crash detected");
});
