// The example game with the commands, URLs and store of docs/getting-started.md.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, get } from "node:http";
import { describe, test } from "node:test";
import {
  editUpdates,
  findGuideCommand,
  GUIDE,
  openPage,
  runShell,
  waitForError,
  waitForFrame,
  waitForText,
} from "./support.js";

const [ADA_URL = "", BOB_URL = ""] = GUIDE.match(/(?<=`)http:\S+\?player=\w+/g) ?? [];
const ORIGIN = new URL(ADA_URL).origin;

await runShell(findGuideCommand("./kinetra cluster up"));

describe("while all nodes run", { concurrency: true }, () => {
  test("refuses a ninth player, and admits that player when others have left", async () => {
    const curl = findGuideCommand("curl").replace("lobby", "full");
    for (let index = 0; index < 8; index++) {
      assert.match(await runShell(curl.replace("eve", `player-${index}`)), /"outcome":"ok"/);
    }
    assert.match(await runShell(curl), /"reason":"forbidden","message":"the match is full"/);
    assert.match(await runShell(`curl ${ORIGIN}/metrics`), /coin_race_refusals_total 1/);
    const page = await openPage(`${ORIGIN}/?match=full`);
    await waitForText(page, "#notice", "the match is full");
    await waitForText(page, "#status", "playing");
    await page.close();
  });

  test("gives no seat for a lookup or a show", async () => {
    const url = `${ORIGIN}/v1/actors/match/onlookers`;
    await runShell(findGuideCommand("curl").replace("lobby", "onlookers"));
    assert.match(await runShell(`curl -H 'Kinetra-Player: ada' ${url}`), /"outcome":"ok"/);
    const { value } = JSON.parse(
      await runShell(`curl -X POST -H 'Kinetra-Player: bob' ${url}/show`),
    );
    assert.deepEqual([value.you, value.arena.players.length], [null, 1]);
  });

  test("keeps a player through a reload, and lets one window steer", async () => {
    const first = await openPage(`${ORIGIN}/?match=windows`);
    const { name } = (await waitForFrame(first, "frame.you")).frame.you;
    await first.reload();
    const { frame } = await waitForFrame(first, "frame.you");
    assert.deepEqual([frame.you.name, frame.arena.players.length], [name, 1]);
    await waitForText(first, "#status", "playing");

    const second = await openPage(`${ORIGIN}/?match=windows&player=${name}`);
    await waitForText(first, "#notice", "another window");
    await first.keyboard.down("ArrowDown");
    await second.keyboard.down("ArrowRight");
    assert.equal((await waitForFrame(second, "frame.you.x > 400")).frame.you.y, frame.you.y);
    await first.getByText("Play here").click();
    await waitForText(second, "#notice", "another window");
    await waitForFrame(second, "frame.you.directionY === 1 && frame.you.directionX === 0");
    await Promise.all([first.close(), second.close()]);
  });

  test("steers by keys and by touch, without scrolling or sticking", async () => {
    const page = await openPage(`${ORIGIN}/?match=controls`, {
      hasTouch: true,
      viewport: { width: 400, height: 500 },
    });
    await waitForText(page, "#scores", "(you)");
    for (let repetition = 0; repetition < 3; repetition++) {
      await page.keyboard.down("ArrowDown");
    }
    await waitForFrame(page, "frame.you.y > 250");
    assert.equal(await page.evaluate("scrollY"), 0);
    await page.evaluate(`dispatchEvent(new Event("blur"))`);
    await waitForFrame(page, "frame.you.directionY === 0");

    const session = await page.context().newCDPSession(page);
    await session.send("Input.dispatchTouchEvent", {
      type: "touchStart",
      touchPoints: [{ x: 360, y: 30 }],
    });
    await waitForFrame(page, "frame.you.directionX === 1");
    await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    await waitForFrame(page, "frame.you.directionX === 0");
    await page.close();
  });

  test("explains a long name and a bad list of gateways", async () => {
    for (const [query, notice, error] of /** @type {const} */ ([
      [`player=${"x".repeat(300)}`, "This link does not work", "between 1 and 255"],
      [`match=${"x".repeat(300)}`, "This link does not work", "255"],
      ["gateways=localhost:7402", "This link does not work", "must be a URL"],
    ])) {
      const page = await openPage(`${ORIGIN}/?${query}`);
      await waitForText(page, "#notice", notice);
      await waitForError(page, error);
      await page.close();
    }
  });

  test("falls back to the page's own gateway", async () => {
    const page = await openPage(`${ORIGIN}/?match=fallback&gateways=http://127.0.0.1:7401`);
    await waitForText(page, "#status", "playing");
    await page.close();
  });

  test("explains that no gateway can be reached", async () => {
    const page = await openPage(ORIGIN, {}, (page) =>
      page.routeWebSocket(/websocket/, (socket) => socket.close()),
    );
    await waitForText(page, "#notice", "cannot be reached");
    await waitForError(page, "none");
    await page.close();
  });

  test("tells a player who returns after losing the seat", async () => {
    let isOffline = false;
    /** @type {import("playwright-core").WebSocketRoute[]} */
    const sockets = [];
    const page = await openPage(`${ORIGIN}/?match=absence`, {}, (page) =>
      page.routeWebSocket(/websocket/, (socket) =>
        isOffline ? socket.close() : sockets.push(socket, socket.connectToServer()),
      ),
    );
    await waitForFrame(page, "frame.you?.window > 0");
    assert.equal(await page.isVisible("#seat-notice"), false);

    isOffline = true;
    await Promise.all(sockets.map((socket) => socket.close()));
    const show = `curl -X POST -H 'Kinetra-Player: bob' ${ORIGIN}/v1/actors/match/absence/show`;
    await runShell(
      `for i in $(seq 120); do ${show} | grep -qF '"players":[]' && exit; sleep 1; done; exit 1`,
    );
    isOffline = false;

    await waitForText(page, "#seat-notice", "your score starts again");
    await page.close();
  });

  test("tells a player who has lost the seat while on another page", async () => {
    const page = await openPage(`${ORIGIN}/?match=elsewhere`);
    await waitForFrame(page, "frame.you?.window > 0");
    await page.goto(`${ORIGIN}/health/live`);
    const show = `curl -X POST -H 'Kinetra-Player: bob' ${ORIGIN}/v1/actors/match/elsewhere/show`;
    await runShell(
      `for i in $(seq 120); do ${show} | grep -qF '"players":[]' && exit; sleep 1; done; exit 1`,
    );

    await page.goto(`${ORIGIN}/?match=elsewhere`);

    await waitForText(page, "#seat-notice", "your score starts again");
    await page.close();
  });

  test("tells a player of a rewind while on another page", async () => {
    const page = await openPage(`${ORIGIN}/?match=rewound`);
    await waitForFrame(page, "frame.you?.window > 0");
    await page.reload();
    await waitForFrame(page, "frame.you?.window > 0");
    assert.equal(await page.isVisible("#rewind-notice"), false);

    // The tab has last seen one rewind less than the match now has.
    await page.goto(`${ORIGIN}/health/live`);
    assert.equal(await page.evaluate(`sessionStorage.getItem("rewinds?match=rewound")`), "0");
    await page.evaluate(`sessionStorage.setItem("rewinds?match=rewound", "-1")`);
    await page.goto(`${ORIGIN}/?match=rewound`);

    await page.locator("#rewind-notice").waitFor();
    await page.close();
  });

  test("reloads while the page's node is frozen", async () => {
    let isFrozen = false;
    const proxy = createServer(({ url, headers }, response) => {
      if (!isFrozen) {
        get(`${ORIGIN}${url}`, { headers }, (answer) =>
          answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers)),
        );
      }
    }).unref();
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    const { port } = /** @type {import("node:net").AddressInfo} */ (proxy.address());
    const page = await openPage(`http://127.0.0.1:${port}/?match=frozen&gateways=${ORIGIN}`);
    await page.evaluate("void navigator.serviceWorker.ready.then(() => (window.isCached = true))");
    await page.waitForFunction("window.isCached");

    isFrozen = true;
    await page.reload();

    await waitForText(page, "#status", "playing");
    await page.close();
    proxy.closeAllConnections();
  });

  // A game takes three minutes, so this edits real frames; MatchSimulationTest plays one through.
  test("shows the winners, equal ranks for a tie, and labels inside the board", async () => {
    const page = await openPage(`${ORIGIN}/?match=result&player=ada`, {}, async (page) => {
      await page.addInitScript(`{
        const prototype = CanvasRenderingContext2D.prototype;
        prototype.fillText = function (text, x, y) {
          window.hasLabelOutside ||= x < 0 || x + this.measureText(text).width > 1000 || y < 24 || y > 995;
        };
      }`);
      await editUpdates(page, (value) => {
        if (value.you) {
          value.arena.tick = 5430;
          value.arena.result = [
            { ...value.you, score: 4, x: 22, y: 22 },
            { ...value.you, score: 1, name: "<b>".repeat(80), x: 978, y: 978 },
            { ...value.you, score: 4, name: "bob" },
          ];
          value.arena.players = value.arena.result.slice(0, 2); // One of the winners has left.
        }
      });
    });
    await waitForText(page, "#notice", "ada and bob tie with 4. New game in 9 s.");
    assert.deepEqual(
      await page.evaluate(`[...document.querySelectorAll("li")].map((row) => row.value)`),
      [1, 1, 3],
    );
    assert.equal(await page.evaluate("hasLabelOutside"), false);
    await page.close();
  });
});

test("finds, drains and restarts the match's host with the documented commands", async () => {
  const page = await openPage(ADA_URL);
  const { fencingToken } = await waitForFrame(page);
  const { host } = JSON.parse(await runShell(findGuideCommand("curl http"))).value;
  for (const action of ["drain", "restart"]) {
    await runShell(findGuideCommand(`./kinetra cluster ${action}`).replace("HOST", host));
  }
  await waitForFrame(page, `fencingToken > ${fencingToken}n`);
  await waitForText(page, "#status", "playing");
  await page.close();
});

test("both documented pages play on when the node of one's gateway is killed", async () => {
  /** @type {string[]} */
  const socketUrls = [];
  const pages = [
    await openPage(ADA_URL, {}, async (page) =>
      page.on("websocket", (socket) => socketUrls.push(socket.url())),
    ),
    await openPage(BOB_URL),
  ];
  const states = pages.map((page) =>
    waitForFrame(page, "frame.arena.tick >= 60 && frame.arena.players.length === 2"),
  );
  await Promise.all(states);
  const owner = JSON.parse(await runShell(`curl ${ORIGIN}/v1/actors/match/lobby`)).value;
  const { port } = new URL(socketUrls.at(-1) ?? "");
  assert.equal(new URL(owner.gateway).port, port, "the page has moved to the match's node");
  const { fencingToken } = await waitForFrame(pages[0] ?? assert.fail());
  const hostedPage = await openPage(`${owner.gateway}/?player=eve`);
  const seated = (await waitForFrame(hostedPage, "frame.you?.window > 0")).frame;
  await hostedPage.keyboard.down("ArrowDown");
  const moved = (await waitForFrame(hostedPage, `frame.you.y > ${seated.you.y}`)).frame;
  await hostedPage.keyboard.up("ArrowDown");
  await hostedPage.evaluate(
    "void navigator.serviceWorker.ready.then(() => (window.isCached = true))",
  );
  await hostedPage.waitForFunction("window.isCached");

  const seenTick = (await waitForFrame(hostedPage)).frame.arena.tick;
  await runShell(`./kinetra cluster kill --silent ${(Number(port) - 7402) / 3}`);

  for (const page of pages) {
    const { frame } = await waitForFrame(page, `fencingToken > ${fencingToken}n`);
    assert.ok(frame.startTick >= seenTick, `startTick=${frame.startTick}, seenTick=${seenTick}`);
    await page.keyboard.down("ArrowRight");
    await waitForFrame(page, "frame.you.directionX === 1");
    await waitForText(page, "#status", "playing");
  }

  // The killed node served this page. A new seat would be at the starting point.
  await hostedPage.waitForFunction(
    `sessionStorage.gateway && sessionStorage.gateway !== "${owner.gateway}"`,
  );
  await hostedPage.reload();
  assert.ok((await waitForFrame(hostedPage, "frame.you")).frame.you.y >= moved.you.y);
});
