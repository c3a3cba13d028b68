import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

const TIMEOUT_MS = 60_000;

/**
 * Returns the first truthy result of `getValue`.
 *
 * @template T
 * @param {() => T | Promise<T>} getValue
 * @param {() => string} [describe] What is awaited, for the failure.
 * @returns {Promise<NonNullable<T>>}
 */
export async function waitUntil(getValue, describe = () => String(getValue)) {
  for (const deadlineMs = performance.now() + TIMEOUT_MS; ; await sleep(10)) {
    const value = await getValue();
    if (value) {
      return value;
    }
    if (performance.now() > deadlineMs) {
      assert.fail(`timeout while waiting for ${describe()}`);
    }
  }
}
