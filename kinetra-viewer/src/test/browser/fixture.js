/** Gives each test of a file a new page on one trace. */

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, beforeEach } from "node:test";
import { fileURLToPath } from "node:url";
import { launchBrowser, startViewer, waitUntilLoaded } from "./harness.js";

/** @import { Browser, Page, ViewportSize } from "playwright-core" */

export const directory = mkdtempSync(join(tmpdir(), "kinetra-viewer-"));
/** @type {Awaited<ReturnType<typeof startViewer>>} */
export let viewer;
/** @type {Browser} */
export let browser;
/** @type {Page} */
export let page;

/**
 * @param {ViewportSize} viewport
 * @param {() => Promise<unknown>} writeTrace writes it to `directory`
 */
export function useTrace(viewport, writeTrace) {
  /** @type {string[]} */
  let failures;

  before(async () => {
    await writeTrace();
    [viewer, browser] = await Promise.all([startViewer(directory), launchBrowser()]);
  });

  after(async () => {
    await Promise.all([browser?.close(), viewer?.stop()]);
    rmSync(directory, { recursive: true });
  });

  beforeEach(async () => {
    failures = [];
    page = await browser.newPage({ viewport });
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
}

/** @param {string} path relative to the tests' directory */
export function resolvePath(path) {
  return fileURLToPath(new URL(path, import.meta.url));
}

/** @param {string} position */
export async function open(position) {
  await page.goto(`${viewer.url}#${position}`);
  await waitUntilLoaded(page);
}

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
export function waitForText(selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/**
 * @param {string} selector
 * @param {string} text
 */
export async function enter(selector, text) {
  await page.fill(selector, text);
  await page.press(selector, "Enter");
}
