// The replayed steps of one actor whose ring has wrapped, on a laptop's screen.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { directory, enter, open, page, resolvePath, useTrace, waitForText } from "./fixture.js";
import { runKinetra } from "./harness.js";

const SIDE_BY_SIDE = "actor=main&list=actor&panel=comparison";

useTrace({ width: 1366, height: 650 }, async () => {
  const [classes, recordings] = [join(directory, "classes"), join(directory, "recordings")];
  await runKinetra("--help"); // Builds the classes that the application needs.
  const classPath = resolvePath("../../../../kinetra-core/target/classes");
  execFileSync("javac", [
    "--release",
    "17",
    "-cp",
    classPath,
    "-d",
    classes,
    resolvePath("Lobby.java"),
  ]);
  mkdirSync(join(classes, "META-INF/services"), { recursive: true });
  writeFileSync(join(classes, "META-INF/services/io.kinetra.api.Application"), "Lobby");
  const application = `--app=${classes}`;
  await runKinetra(
    "recordings",
    "simulate",
    resolvePath("lobby.yaml"),
    application,
    `--output=${recordings}`,
  );
  for (const node of [0, 1, 2]) {
    rmSync(join(recordings, `node-000${node}/0000000000-actors.kact`), { force: true });
  }
  await runKinetra("replay", recordings, application, "--actor=main", `--output=${directory}`);
  const wallClock = { origin: "2027-01-08T16:16:20.250Z", error_nanos: 1e6 };
  writeFileSync(join(directory, "wall-clock.json"), JSON.stringify(wallClock));
});

test("marks the steps that the ring has lost, and asks for no other replay", async () => {
  await open("actor=main&time=1000000000");
  await waitForText("#chains h3", "in version 7.1");
  await waitForText("#chains .row", /Steps #0 to #\d+ are missing: .*ring has wrapped.missing/);
  await waitForText("#missing-steps-key", "steps missing");
  await page.click("#compare");
  await waitForText("#comparison .note", /Steps #0 to #\d+ are missing/);
  assert.doesNotMatch(await page.innerText("body"), /replay --actor/);
});

test("compares players by name, under headings that stay in view", async () => {
  await open(`${SIDE_BY_SIDE}&time=19000000000`);
  await waitForText("#comparison .state", 'players["');
  const rows = await page.$$eval("#comparison .state", (elements) =>
    elements.map((row) => [...row.children].map((cell) => cell.textContent)),
  );
  const commonRows = rows.filter(([path, first, second]) => path !== "players" && first && second);
  assert.equal(commonRows.length, 12, "both activations have the six players of one node");
  assert.deepEqual(
    commonRows.filter(([, first, second]) => first !== second),
    [],
  );

  await page.locator("#comparison .caption").scrollIntoViewIfNeeded();
  const [panel, heading] = await Promise.all(
    ["#comparison", "#comparison .heading th:last-child"].map((selector) =>
      page.locator(selector).boundingBox(),
    ),
  );
  assert.ok(panel && heading && Math.abs(heading.y - panel.y) < 2);
  assert.ok(panel.height > 240 && panel.y + panel.height <= 650, `height=${panel.height}`);
});

test("offers a divergence after a split, but not after a plain failover", async () => {
  await open(`${SIDE_BY_SIDE}&time=19000000000`);
  await waitForText("#comparison .more", /where they diverge, at [\d.]+ s \(16:16:/);
  await enter("#time", "44");
  await waitForText("#comparison .heading", "Activation 3 on node");
  assert.doesNotMatch(await page.innerText("#comparison"), /diverge/);
});

test("shows all of a list of nodes in its field", async () => {
  await open("list=messages");
  await page.fill("#nodes", "1199, 100-120");
  assert.ok(await page.$eval("#nodes", (field) => field.scrollWidth <= field.clientWidth));
});

test("gives clock times on both axes and in the list of jumps", async () => {
  await page.addInitScript(`{
    window.labels = [];
    CanvasRenderingContext2D.prototype.fillText = function (text) {
      labels.push(this.canvas.id + ": " + text);
    };
  }`);
  await open("actor=main");
  for (const canvas of ["timeline", "actor-chart"]) {
    await page.waitForFunction(`labels.includes("${canvas}: 16:16:30 (10 s)")`);
  }
  assert.match(await page.innerText("#problems"), /overlap at [\d.]+ s \(16:16:\d\d\.\d+\)/);
});

test("takes a clock time that overlaps the run, and refuses one that does not exist", async () => {
  await open("");
  for (const [text, expectedSeconds] of /** @type {const} */ ([
    ["16:17", 39.75],
    ["16:16", 0],
    ["17:16:41+01:00", 20.75],
    ["16:16:20", 0],
    ["16:16:20.5", 0.25],
    ["2027-01-08 16:16", 0],
  ])) {
    await enter("#time", text);
    assert.equal(Number(await page.inputValue("#time")), expectedSeconds, text);
  }
  for (const [text, problem] of [
    ["40:16:41", '"40:16:41" is no time'],
    ["16:16:41+24:00", '+24:00" is no time'],
    ["16:15", '"16:15" is outside the run'],
    ["16:16:20.1", '"16:16:20.1" is outside the run'],
    ["2027-02-30T16:16", "no date 2027-02-30"],
  ]) {
    await enter("#time", text);
    await waitForText("#input-problems", problem);
  }
});

test("finds a node by its address", async () => {
  const addresses = JSON.parse(readFileSync(join(directory, "addresses.json"), "utf8"));
  await open("");
  await enter("#search-text", addresses[2]);
  await waitForText("#subject-title", "Node 2");
});
