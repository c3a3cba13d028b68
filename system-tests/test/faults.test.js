// What the players of the example game see while nodes freeze, are replaced and stop.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Postgres } from "../../independent-check/lib/postgres.js";
import {
  findGuideCommand,
  openPage,
  runShell,
  startExtraNode,
  waitForError,
  waitForFrame,
  waitForText,
} from "./support.js";

/** @import { Page } from "playwright-core" */

const FIRST_PORTS = [7440, 7443, 7446];
const LATER_PORTS = [7450, 7453, 7456];
const ORIGIN = "http://127.0.0.1:7442";

/** Lists each change of the notice as it is rendered, with its Unix time. */
const NOTICE_RECORDER = `{
  window.notices = [];
  const record = () => {
    const notice = document.getElementById("notice");
    const text = notice.checkVisibility({ opacityProperty: true }) ? notice.innerText : "";
    if (text !== (notices.at(-1)?.text ?? "")) {
      notices.push({ text, timeMs: Date.now() });
    }
    requestAnimationFrame(record);
  };
  record();
  addEventListener("matchframe", () => notices.length === 0 && (window.lastFrameMs = Date.now()));
}`;

// With SQLite, a host that is frozen in the middle of a write would block its successor.
const postgres = new Postgres(7449);
await postgres.start();
process.env.KINETRA_STORE_URL = postgres.url;
await runShell(`${findGuideCommand("./kinetra cluster up")} --base-port ${FIRST_PORTS[0]}`);

/** @param {Page} page */
async function waitForProgress(page) {
  const { frame } = await waitForFrame(page);
  return waitForFrame(page, `frame.arena.tick > ${frame.arena.tick + 30}`);
}

/** @param {number} port */
async function waitUntilReady(port) {
  const url = `http://127.0.0.1:${port + 2}/health/ready`;
  for (let attempt = 0; !(await fetch(url).catch(() => undefined))?.ok; attempt++) {
    assert.ok(attempt < 600, `timeout while waiting for ${url}`);
    await sleep(100);
  }
}

test("shows both players one notice within a second of a freeze of the host", async (context) => {
  const pages = [await openPage(`${ORIGIN}/?player=ada`), await openPage(`${ORIGIN}/?player=bob`)];
  await Promise.all(pages.map(waitForProgress));
  await Promise.all(pages.map((page) => page.evaluate(NOTICE_RECORDER)));
  const { value, fencing_token } = JSON.parse(
    await runShell(`curl ${ORIGIN}/v1/actors/match/lobby`),
  );

  await runShell(`./kinetra cluster freeze ${value.host}`);
  context.after(() => runShell(`./kinetra cluster resume ${value.host}`));

  for (const page of pages) {
    await waitForFrame(page, `fencingToken > ${fencing_token}n`);
    await waitForProgress(page);
    /** @type {{notices: {text: string, timeMs: number}[], lastFrameMs: number}} */
    const { notices, lastFrameMs } = await page.evaluate("({ notices, lastFrameMs })");
    assert.deepEqual(
      notices.map(({ text }) => text),
      ["The game is interrupted. It continues in a moment…", ""],
    );
    // The last frame precedes the freeze.
    const [startMs = NaN, endMs] = notices.map(({ timeMs }) => timeMs - lastFrameMs);
    context.diagnostic(`the notice showed from ${startMs} ms to ${endMs} ms after the last frame`);
    assert.ok(startMs < 1000, `startMs=${startMs}`);
  }
  await Promise.all(pages.map((page) => page.close()));
});

test("plays on while every gateway is replaced, and says plainly when the cluster is gone", async () => {
  await Promise.all(FIRST_PORTS.map(waitUntilReady));
  let nodePort = 0;
  const page = await openPage(`${ORIGIN}/?match=replaced`, {}, async (page) =>
    page.on("websocket", (socket) => (nodePort = Number(new URL(socket.url()).port) - 2)),
  );
  await waitForProgress(page);

  // No new connection may tell the page of the replacements. So its own gateway goes last, and it
  // does not follow the match, which placement may move to a new node.
  await page.evaluate(`import("/kinetra/index.js").then(({ KinetraClient }) => {
    KinetraClient.prototype.moveNear = async () => false;
  })`);
  const ownPort = nodePort;
  const oldPorts = [...FIRST_PORTS.filter((port) => port !== ownPort), ownPort];
  const processes = [];
  for (const [index, port] of LATER_PORTS.entries()) {
    processes.push(startExtraNode(port));
    await waitUntilReady(port);
    assert.equal(nodePort, ownPort);
    const action = oldPorts[index] === ownPort ? "kill --silent" : "drain";
    await runShell(`./kinetra cluster ${action} 127.0.0.1:${oldPorts[index]}`);
    await waitForProgress(page);
  }
  assert.ok(LATER_PORTS.includes(nodePort), `nodePort=${nodePort}`);
  await page.keyboard.down("ArrowRight");
  await waitForFrame(page, "frame.you.directionX === 1");

  processes.slice(1).forEach((process) => process.kill("SIGKILL"));
  await waitForText(page, "#notice", "The game is interrupted");
  await waitForError(page, "quorum");
  await waitForText(page, "#notice", "The game cannot be reached");
});
