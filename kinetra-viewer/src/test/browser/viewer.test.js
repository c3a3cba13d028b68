import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { fileURLToPath } from "node:url";
import { KINETRA, launchBrowser, startViewer, waitUntilLoaded } from "./harness.js";

/** @import { Browser, Page } from "playwright-core" */

const directory = mkdtempSync(join(tmpdir(), "kinetra-viewer-"));
/** @type {Awaited<ReturnType<typeof startViewer>>} */
let viewer;
/** @type {Browser} */
let browser;
/** @type {Page} */
let page;
/** @type {string[]} */
let failures;

before(async () => {
  const scenario = fileURLToPath(new URL("split.yaml", import.meta.url));
  execFileSync(KINETRA, ["run", scenario, "--threads", "1", "--output", directory], {
    stdio: "pipe",
  });
  [viewer, browser] = await Promise.all([startViewer(directory), launchBrowser()]);
});

after(async () => {
  await Promise.all([browser?.close(), viewer?.stop()]);
  rmSync(directory, { recursive: true });
});

beforeEach(async () => {
  failures = [];
  page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.on("pageerror", (error) => failures.push(error.message));
  page.on(
    "request",
    (request) => request.url().startsWith(viewer.url) || failures.push(request.url()),
  );
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(failures, [], "the page must work offline and without errors");
});

/** @param {string} position */
async function open(position) {
  await page.goto(`${viewer.url}#${position}`);
  await waitUntilLoaded(page);
}

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
function waitForText(selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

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
});

test("plays and pauses", async () => {
  await open("time=1000000000");
  await page.selectOption("#speed", "60");
  await page.click("#play");
  await waitForText("#map-counts", "1 down");
  await waitForText("#play", "Play");
  assert.ok(Number(await page.inputValue("#time")) > 45);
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
