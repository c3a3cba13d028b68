// The checks must fail on the records that they exist for.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  checkAtMostOnce,
  checkEvents,
  checkExactlyOnce,
  checkUpdateOrder,
  parseLog,
} from "../lib/checks.js";

const player = "ann";
const actor = "plain/a";

/** @param {number[]} numbers */
function createLog(numbers, origin = 1) {
  return { origin, runs: numbers.map((first) => ({ player, first, last: first })), digest: 0 };
}

/** @param {string[]} statuses */
const createRecord = (...statuses) => ({ player, actor, statuses, replies: [] });

test("finds an input that is repeated, reordered, refused or answered wrongly", () => {
  const record = createRecord("ok", "unknown", "expired");
  checkAtMostOnce(record, [createLog([1]), createLog([2], 2)]);
  for (const logs of [
    [createLog([1, 1])],
    [createLog([2, 1])],
    [createLog([3])],
    [createLog([4])],
    [createLog([2]), createLog([2], 2)],
  ]) {
    assert.throws(() => checkAtMostOnce(record, logs), /was handled/);
  }
  const replies = [{ number: 1, log: createLog([1, 2]) }];
  assert.throws(() => checkAtMostOnce({ ...record, replies }, []), /the reply/);
});

test("finds an input that is lost, unknown or expired without a lifetime", () => {
  checkExactlyOnce(createRecord("ok", "expired"), createLog([1]), () => true);
  for (const status of ["ok", "unknown", "expired"]) {
    assert.throws(() => checkExactlyOnce(createRecord("ok", status), createLog([1]), () => false));
  }
});

test("finds an update that goes back or is decoded wrongly", () => {
  const body = Buffer.from(JSON.stringify(createLog([1])));
  /** @type {(fencingToken: bigint, sequence: number) => import("../lib/driver.js").ClientEvent} */
  const createUpdate = (fencingToken, sequence) => ({
    type: "update",
    actor,
    fencingToken,
    sequence,
    body,
  });
  const detached = /** @type {const} */ ({ type: "detached", actor });
  const reply = /** @type {const} */ ({
    type: "outcome",
    actor,
    status: "ok",
    fencingToken: 3n,
    body,
  });
  checkUpdateOrder(
    [createUpdate(2n, 5), detached, createUpdate(2n, 5), createUpdate(3n, 0)],
    actor,
  );
  for (const events of [
    [createUpdate(2n, 5)],
    [detached, createUpdate(2n, 4)],
    [createUpdate(1n, 9)],
    [reply, createUpdate(2n, 6)],
  ]) {
    assert.throws(() => checkUpdateOrder([createUpdate(2n, 5), ...events], actor), /went back/);
  }
  assert.throws(() => parseLog(body), /digest/);
});

test("finds an event that is repeated, reordered, refused or missing without a gap", () => {
  /** @param {(number | "gap")[]} numbers */
  const createEntries = (numbers) =>
    numbers.map((number, index) =>
      number === "gap"
        ? { type: "position", cursor: `${index}`, isGap: true }
        : {
            type: "event",
            cursor: `${index}`,
            body: Buffer.from(JSON.stringify({ player, number })),
          },
    );
  const record = createRecord("ok", "unknown", "ok", "expired", "ok");
  checkEvents(record, createEntries([1, 3, 5]), false);
  checkEvents(record, createEntries([1, 2, "gap", 5]), true);
  assert.throws(() => checkEvents(record, createEntries([1, "gap", 3, 5]), false));
  for (const numbers of [
    [1, 1, 3, 5],
    [3, 1, 5],
    [1, 3, 4, 5],
    [1, 5],
    [1, 3],
  ]) {
    assert.throws(() => checkEvents(record, createEntries(numbers), true), `${numbers}`);
  }
  assert.throws(() => checkEvents(record, createEntries(["gap", 1, 5]), true));
});
