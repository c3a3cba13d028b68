/** Starts the real viewer and a real browser, for the tests and the measurements. */

import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

/** @import { Page } from "playwright-core" */

export const KINETRA = fileURLToPath(new URL("../../../../kinetra", import.meta.url));

/** @param {string} directory the output of a run */
export async function startViewer(directory) {
  const server = spawn(KINETRA, ["trace", "view", directory], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  for await (const url of createInterface({ input: server.stdout })) {
    return { url, stop: () => server.kill() && once(server, "exit") };
  }
  throw new Error(`trace view ${directory} exited without printing its address`);
}

/**
 * Runs a command, and returns its standard output.
 * @param {...string} commandArguments
 */
export async function runKinetra(...commandArguments) {
  return (await promisify(execFile)(KINETRA, commandArguments, { maxBuffer: Infinity })).stdout;
}

/** Starts the browser that CHROMIUM names, or else `chromium` from PATH. */
export function launchBrowser() {
  const executablePath =
    process.env.CHROMIUM ??
    execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/**
 * Waits until the map, the explanation and the event list show the present position.
 * @param {Page} page
 */
export async function waitUntilLoaded(page) {
  await page.waitForFunction(() =>
    ["#map-counts .key", "#chains > *", '#events[aria-busy="false"]'].every((selector) =>
      document.querySelector(selector),
    ),
  );
}
