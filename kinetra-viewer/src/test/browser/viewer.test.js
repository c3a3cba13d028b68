import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import {
  browser,
  directory,
  enter,
  open,
  page,
  resolvePath,
  useTrace,
  viewer,
  waitForText,
} from "./fixture.js";
import { KINETRA, runKinetra, startViewer } from "./harness.js";

const RECORDINGS = resolvePath("../../../../kinetra-replay/src/test/resources/format-2");

useTrace({ width: 1440, height: 900 }, () =>
  runKinetra("run", resolvePath("split.yaml"), "--threads", "1", "--output", directory),
);

/** @param {string} key */
async function stepWithKey(key) {
  const previous = await page.textContent("#event-details");
  await page.keyboard.press(key);
  await page.waitForFunction(
    (text) => document.querySelector("#event-details")?.textContent !== text,
    previous,
  );
  return page.textContent("#event-details");
}

test("shows the cluster as each side of a split saw it", async () => {
  await open("time=20000000000&observer=0");
  await waitForText("#map-counts", "6 alive3 dead");
  await page.fill("#observer", "7");
  await page.press("#observer", "Enter");
  await waitForText("#map-counts", "3 alive6 dead");
  await page.fill("#time", "44");
  await page.press("#time", "Enter");
  await waitForText("#map-counts", "8 alive1 dead1 down");
});

test("jumps to the first overlap, explains it, and restores it from its link", async () => {
  await open("");
  await page.click("#first-problem");
  await waitForText("#subject-title", /Actor session-\d+ · \d activations, 1 overlap/);
  const kinds = await page.locator("#chains .kind").allTextContents();
  const chain = ["fault", "probe", "suspicion", "verdict", "view", "overlap"];
  assert.deepEqual(
    [...new Set(kinds)].filter((kind) => chain.includes(kind)),
    chain,
  );
  await page.waitForURL(/actor=session/);
  const [link, time, title] = [
    page.url(),
    await page.inputValue("#time"),
    await page.innerText("#subject-title"),
  ];
  await page.goto("about:blank");
  await page.goto(link);
  await waitForText("#subject-title", title);
  assert.equal(await page.inputValue("#time"), time);
});

test("steps forward and back over the same events, across pages", async () => {
  await open("time=2000000000&list=all&nodes=1");
  const visited = [];
  for (let i = 0; i < 130; i++) {
    visited.push(await stepWithKey("ArrowRight"));
  }
  for (const expected of visited.slice(0, -1).reverse()) {
    assert.equal(await stepWithKey("ArrowLeft"), expected);
  }
});

test("decodes the messages between two nodes", async () => {
  await open("time=10000000000&list=messages&nodes=0,7");
  const rows = await page.locator("#events .row").allTextContents();
  assert.ok(rows.length > 20 && rows.every((row) => /0 → 7|7 → 0/.test(row)), rows.join("\n"));
  await page.locator("#events .row", { hasText: "dropped (partition): ping" }).first().click();
  await waitForText("#event-details", '"type":"ping"');
});

test("searches by actor and by node", async () => {
  await open("");
  await page.fill("#search-text", "session-17");
  await page.press("#search-text", "Enter");
  await waitForText("#subject-title", "Actor session-17 ");
  await page.fill("#search-text", "4");
  await page.press("#search-text", "Enter");
  await waitForText("#chains", "node 4 crashes");
  await page.waitForURL(/list=node/);
  await enter("#search-text", "SESSION-17");
  await waitForText("#subject-title", "Actor session-17 ");
});

test("stops the playback when it goes back", async () => {
  await open("time=1000000000");
  await enter("#search-text", "session-17");
  await page.waitForURL(/actor=session-17/);
  await page.click("#play");
  await waitForText("#play", "Pause");
  await page.goBack();
  await waitForText("#subject-title", "Node 0");
  assert.equal(await page.textContent("#play"), "Play");
});

test("chooses a suggestion with the arrow keys, even before it is shown", async () => {
  await open("");
  await page.keyboard.type("/ession-2");
  await page.keyboard.press("ArrowDown");
  await page.locator('#suggestions [aria-selected="true"]').waitFor();
  const names = await page.locator("#suggestions button > :first-child").allTextContents();
  await page.keyboard.press("Escape");
  assert.ok(await page.isHidden("#suggestions"));

  await page.keyboard.type("/ssion-2");
  for (const key of ["ArrowDown", "ArrowDown", "ArrowDown", "ArrowUp", "Enter"]) {
    await page.keyboard.press(key);
  }
  await waitForText("#subject-title", `Actor ${names[1]} ·`);
});

test("goes back from a typed time", async () => {
  await open("time=1000000000");
  await enter("#time", "12");
  await enter("#time", "30");
  for (const expected of ["12.000000", "1.000000"]) {
    await page.goBack();
    await page.waitForFunction(`document.getElementById("time").value === "${expected}"`);
  }
});

test("overwrites no history entry after going back", async () => {
  await open("time=1000000000");
  await enter("#time", "12");
  await page.evaluate(`addEventListener("popstate", () => {
    history.replaceState = () => (window.isOverwritten = true);
  })`);
  await page.goBack();
  await page.evaluate("new Promise((resolve) => setTimeout(resolve, 400))");
  assert.equal(await page.inputValue("#time"), "1.000000");
  assert.equal(await page.evaluate("window.isOverwritten"), undefined);
});

test("suggests a name that is typed in another letter case", async () => {
  await open("");
  await page.fill("#search-text", "SESSION-17");
  await waitForText("#suggestions button", "session-17");
});

test("plays and pauses", async () => {
  await open("time=1000000000");
  await page.selectOption("#speed", "60");
  await page.click("#play");
  await waitForText("#map-counts", "1 down");
  await waitForText("#play", "Play");
  assert.ok(Number(await page.inputValue("#time")) > 45);
});

test("retries a failed request, and meanwhile shows no other observer's table", async () => {
  await open("time=20000000000&observer=0");
  await page.route("**/api/observer*", (route) => route.abort());
  await enter("#observer", "7");
  await waitForText("#input-problems", "trying again");
  assert.equal(await page.textContent("#map-counts"), "");
  await page.unroute("**/api/observer*");
  await waitForText("#map-counts", "3 alive6 dead");
  assert.ok(await page.isHidden("#input-problems"));
});

test("reads each input as it was meant, or says why not", async () => {
  await open("list=messages");
  await enter("#time", "12 s");
  assert.equal(await page.inputValue("#time"), "12.000000");
  await enter("#nodes", "0-2");
  await page.waitForURL(/nodes=0%2C1%2C2/);
  for (const [selector, text, problem] of [
    ["#time", "14:02:07", "no clock time"],
    ["#time", "soon", "is no time"],
    ["#nodes", "0-99", 'no node "99"'],
    ["#observer", "9", 'no node "9"'],
  ]) {
    await enter(selector, text);
    await waitForText("#input-problems", problem);
  }
  await enter("#search-text", "17");
  await waitForText("#suggestions", "There is no node 17.");
  assert.match(await page.innerText("#subject-title"), /^Node 0/);
  await enter("#search-text", " session/session-17 ");
  await waitForText("#subject-title", "Actor session-17 ");
  await open("observer=99");
  await waitForText("#input-problems", "The link's observer is ignored");
});

test("keeps the actor under a new observer, and goes back within the page", async () => {
  await open("");
  await enter("#search-text", "session-17");
  await waitForText("#events", "request");
  await page.dblclick("#map", { position: { x: 100, y: 20 } });
  await page.waitForURL(/observer=1&node=-1&actor=session-17/);
  await page.goBack();
  await page.waitForURL(/observer=0&node=-1&actor=session-17/);
  await page.goBack();
  await waitForText("#subject-title", "Node 0");
});

test("lets the space bar press a focused button", async () => {
  await open("time=1000000000");
  await page.press('[data-list="node"]', " ");
  await page.waitForURL(/list=node/);
  assert.equal(await page.textContent("#play"), "Play");
});

test("names the nodes behind a datagram's slots", async () => {
  await open("time=3000000000&list=messages&nodes=0,7");
  await page.locator("#events .row", { hasText: "0 → 7 sent: ping" }).first().click();
  await waitForText("#event-details", '"target":{"node":7, "slot":');
});

test("shows two activations side by side from where they diverge", async () => {
  await open("");
  await page.click("#first-problem");
  await page.click("#compare");
  await waitForText("#comparison", /Activation 1 on node \d.*Activation 2 on node \d/);
  await page.click("#comparison .more");
  await waitForText("#comparison td:last-child .current", "starts with fencing token");
});

test("counts starts in the actor lane", async () => {
  const { activity, report } = await (await fetch(`${viewer.url}api/run`)).json();
  const total = activity.actor_changes.reduce(
    (/** @type {number} */ sum, /** @type {number} */ count) => sum + count,
  );
  assert.ok(total >= report.actors.started_count + report.actors.suspended_count);
});

test("shows a replay by clock time, whole at 1,280 px, and says what was not recorded", async () => {
  const output = join(directory, "replay");
  const recordings = [0, 1, 2, 3].map((node) => join(RECORDINGS, `node-000${node}`));
  spawnSync(KINETRA, ["replay", ...recordings, "--output", output]);
  const replay = await startViewer(output);
  try {
    const view = await browser.newPage({ viewport: { width: 1280, height: 720 } });
    await view.goto(`${replay.url}#observer=4`);
    await view.locator("#observer-state", { hasText: "Not recorded" }).waitFor();
    assert.match(await view.innerText("#figures"), /failover not recorded/);
    await view.fill("#time", "13:11:10.5");
    await view.press("#time", "Enter");
    assert.equal(await view.innerText("#clock"), "2027-01-08T13:11:10.500Z");
    const clippedIds = await view.$$eval("header > *, #figures", (elements) =>
      elements
        .filter(
          (element) =>
            element.scrollWidth > element.clientWidth + 1 ||
            element.getBoundingClientRect().right > innerWidth,
        )
        .map((element) => element.id),
    );
    assert.deepEqual(clippedIds, []);
  } finally {
    await replay.stop();
  }
});

test("shows names as text", async () => {
  const markup = "<img src=x onerror=alert(1)>";
  await page.route("**/api/*", async (route) => {
    const body = await (await route.fetch()).text();
    await route.fulfill({
      contentType: "application/json",
      body: body.replaceAll("session-", markup),
    });
  });
  await open("actor=session-3&list=actor");
  await page.focus("#search-text");
  for (const selector of ["#run-name", "#chains", "#events", "#suggestions"]) {
    await waitForText(selector, markup);
  }
  assert.equal(await page.locator("img").count(), 1);
});
