// A local cluster with the example game, and a browser for it.
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";
import { encodeFrames } from "../../clients/conformance/lib/frames.js";
import { decodeFrames } from "../../clients/javascript/src/frames.js";
import { WatchChannel } from "../../clients/javascript/src/watch-channel.js";

/** @import { Page } from "playwright-core" */

const ROOT = fileURLToPath(new URL("../..", import.meta.url));
const TIMEOUT_MS = 60_000;
const TECHNICAL_TERMS =
  /\b(quorum|lease|node|gateway|actor|activation|token|store|refused|unavailable)\b/i;

export const GUIDE = readFileSync(join(ROOT, "docs/getting-started.md"), "utf8");
export const directory = mkdtempSync(join(tmpdir(), "kinetra-browser-"));

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? String(execFileSync("which", ["chromium"])).trim(),
});

/** @type {Map<import("node:child_process").ChildProcess, Promise<unknown>>} with their exits */
const extraNodes = new Map();

after(async () => {
  extraNodes.forEach((_, node) => node.kill("SIGKILL"));
  await Promise.all([browser.close(), ...extraNodes.values()]);
  await runShell("./kinetra cluster down");
  rmSync(directory, { recursive: true });
});

/**
 * Runs a command line in the checkout, with a cluster directory of this test file.
 *
 * @param {string} commandLine
 */
export async function runShell(commandLine) {
  const env = { ...process.env, KINETRA_CLUSTER_DIR: join(directory, "cluster") };
  return (await promisify(execFile)("sh", ["-c", commandLine], { cwd: ROOT, env })).stdout.trim();
}

/**
 * Starts a node that joins the local cluster at a new address, and runs until the file's last test.
 *
 * @param {number} port
 * @param {string[]} extraOptions
 */
export function startExtraNode(port, ...extraOptions) {
  const options = [
    `--config=${directory}/cluster/node.yaml`,
    `--bind=127.0.0.1:${port}`,
    `--gateway-bind=127.0.0.1:${port + 2}`,
    "--set=config.gateway.development_mode=true",
    `--data-directory=${directory}/node-${port}`,
    `--machine=extra-${port}`,
    ...extraOptions,
  ];
  const node = spawn("./kinetra", ["node", ...options], { cwd: ROOT, stdio: "ignore" });
  extraNodes.set(node, once(node, "exit"));
  return node;
}

/** @param {string} prefix */
export function findGuideCommand(prefix) {
  return GUIDE.split("\n").find((line) => line.startsWith(prefix)) ?? "false";
}

/**
 * @param {string} url
 * @param {import("playwright-core").BrowserContextOptions} [options]
 * @param {(page: Page) => Promise<unknown>} [prepare]
 */
export async function openPage(url, options, prepare) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true, ...options });
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.addInitScript(
    `addEventListener("matchframe", (event) => (window.latest = event.detail))`,
  );
  await prepare?.(page);
  await page.goto(url);
  return page;
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} text
 */
export function waitForText(page, selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/**
 * Waits for the cluster's own message, which a player sees only in the developers' section.
 *
 * @param {Page} page
 * @param {string | RegExp} text
 */
export async function waitForError(page, text) {
  await page.locator("#error", { hasText: text }).waitFor({ state: "attached" });
  assert.doesNotMatch(await page.innerText("body"), TECHNICAL_TERMS);
}

/**
 * Waits for a frame that satisfies `condition`, an expression of `frame` and `fencingToken`.
 *
 * @param {Page} page
 * @param {string} condition
 * @returns {Promise<{frame: any, fencingToken: bigint}>}
 */
export async function waitForFrame(page, condition = "true") {
  const test = `window.latest && (({frame, fencingToken}) => ${condition})(latest) && latest`;
  return (await page.waitForFunction(test)).jsonValue();
}

/**
 * Lets `edit` change each update of the page's only watch. The page then gets it whole.
 *
 * @param {Page} page
 * @param {(value: any) => void} edit
 */
export function editUpdates(page, edit) {
  return page.routeWebSocket(/websocket/, (socket) => {
    const watch = new WatchChannel(0, "", {
      onUpdate({ value, fencingToken: fencing_token, sequence }) {
        const json = JSON.parse(new TextDecoder().decode(value));
        edit(json);
        const body = JSON.stringify(json);
        socket.send(
          encodeFrames([{ type: "STATE", channel: watch.channel, fencing_token, sequence, body }]),
        );
      },
      onDetached() {},
      onRefused() {},
    });
    socket.connectToServer().onMessage((message) => {
      for (const frame of decodeFrames(Buffer.from(message))) {
        if (frame.type === "STATE" || frame.type === "DELTA") {
          watch.channel = frame.channel;
          watch.handleFrame(frame);
        } else {
          const fields = Object.entries(frame).map(([name, value]) => [
            name.replace(/[A-Z]/g, "_$&").toLowerCase(),
            value,
          ]);
          socket.send(encodeFrames([Object.fromEntries(fields)]));
        }
      }
    });
  });
}
