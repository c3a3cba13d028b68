// Judges what one client saw. Nothing here reads a node's logs or metrics.
import assert from "node:assert/strict";

/** @import { ClientEvent } from "./driver.js" */

/** @typedef {{ origin: number, runs: { player: string, first: number, last: number }[], digest: number }} Log */
/**
 * The inputs of one player to one actor, which are the numbers from 1 on.
 *
 * @typedef {object} InputRecord
 * @property {string} player
 * @property {string} actor
 * @property {(string | undefined)[]} statuses By number less 1.
 * @property {{ number: number, log: Log }[]} replies
 */

/**
 * @param {Buffer} body
 * @returns {Log}
 */
export function parseLog(body) {
  /** @type {Log} */
  const log = JSON.parse(String(body));
  const sum = log.runs.reduce(
    (sum, { first, last }) => sum + ((first + last) * (last - first + 1)) / 2,
    0,
  );
  assert.equal(sum | 0, log.digest, `the digest of body=${body}`);
  return log;
}

/**
 * @param {Log} log
 * @param {string} player
 */
export function listNumbers(log, player) {
  return log.runs
    .filter((run) => run.player === player)
    .flatMap(({ first, last }) =>
      Array.from({ length: last - first + 1 }, (_, index) => first + index),
    );
}

/**
 * Updates rise, except that the first one after a detachment may repeat the last, and nothing
 * comes from an activation after something has come from its successor.
 *
 * @param {ClientEvent[]} events
 * @param {string} actor
 */
export function checkUpdateOrder(events, actor) {
  let fencingToken = 0n;
  let minSequence = 0;
  let isDetached = false;
  for (const event of events.filter((event) => event.actor === actor)) {
    isDetached ||= event.type === "detached";
    assert.notEqual(event.type, "ended", `the watch of actor=${actor} has ended`);
    if ("fencingToken" in event && event.fencingToken !== 0n) {
      assert.ok(
        event.fencingToken >= fencingToken,
        `actor=${actor} went back from token=${fencingToken}`,
      );
      minSequence = event.fencingToken > fencingToken ? 0 : minSequence;
      fencingToken = event.fencingToken;
    }
    if (event.type === "update") {
      assert.ok(
        event.sequence >= minSequence - Number(isDetached),
        `actor=${actor} went back to sequence=${event.sequence}`,
      );
      minSequence = event.sequence + 1;
      isDetached = false;
    }
  }
}

/**
 * Holds for every actor: no input is handled twice, out of order or despite a refusal, and a reply
 * is that of its input.
 *
 * @param {InputRecord} record
 * @param {Log[]} logs Every state that any client saw.
 */
export function checkAtMostOnce({ player, actor, statuses, replies }, logs) {
  const subject = `of player=${player} at actor=${actor}`;
  /** @type {Map<number, number>} */
  const originsByNumber = new Map();
  for (const log of [...logs, ...replies.map(({ log }) => log)]) {
    let previous = 0;
    for (const number of listNumbers(log, player)) {
      const status = statuses[number - 1];
      const isRepeated =
        actor.startsWith("plain/") && (originsByNumber.get(number) ?? log.origin) !== log.origin;
      if (number <= previous || isRepeated || (status !== "ok" && status !== "unknown")) {
        const cause = isRepeated ? "again after a crash" : `after number=${previous}`;
        assert.fail(`number=${number} ${subject}, with status=${status}, was handled ${cause}`);
      }
      originsByNumber.set(number, log.origin);
      previous = number;
    }
  }
  for (const { number, log } of replies) {
    assert.equal(listNumbers(log, player).at(-1), number, `the reply to an input ${subject}`);
  }
}

/**
 * Holds unless a plain actor has crashed: each input ends as `ok` and is in the final state, or
 * has a lifetime and ends as `expired`.
 *
 * @param {InputRecord} record
 * @param {Log} finalLog
 * @param {(number: number) => boolean} hasLifetime
 */
export function checkExactlyOnce({ player, actor, statuses }, finalLog, hasLifetime) {
  const subject = `of player=${player} at actor=${actor}`;
  const confirmedNumbers = statuses.flatMap((status, index) => {
    const isExpired = status === "expired" && hasLifetime(index + 1);
    assert.ok(status === "ok" || isExpired, `number=${index + 1} ${subject} has status=${status}`);
    return isExpired ? [] : [index + 1];
  });
  assert.equal(
    listNumbers(finalLog, player).join(),
    confirmedNumbers.join(),
    `the final state ${subject}`,
  );
}

/**
 * Each player's events rise, and cursors never repeat. The subscriber's own confirmed events all
 * arrive, unless a gap stands in their place.
 *
 * @param {InputRecord} record The subscriber's appends, which began after its first position.
 * @param {{ type: string, cursor: string, isGap?: boolean, body?: Buffer }[]} entries
 * @param {boolean} allowsGap
 */
export function checkEvents({ player, actor, statuses }, entries, allowsGap) {
  const events = entries.filter(({ type }) => type === "event");
  const cursors = new Set(events.map(({ cursor }) => cursor));
  assert.equal(cursors.size, events.length, `the distinct cursors of topic=${actor}`);
  /** @type {Map<string, number>} */
  const lastNumbersByPlayer = new Map();
  let hasGap = false;
  for (const { isGap, body } of entries) {
    assert.ok(allowsGap || !isGap, `topic=${actor} has a gap`);
    hasGap ||= isGap === true;
    if (body === undefined) {
      continue;
    }
    const { player: sender, number } = JSON.parse(String(body));
    const lastNumber = lastNumbersByPlayer.get(sender) ?? 0;
    const subject = `number=${number} of player=${sender} in topic=${actor}`;
    assert.ok(number > lastNumber || number === 0, `${subject} follows number=${lastNumber}`);
    lastNumbersByPlayer.set(sender, number);
    if (sender === player) {
      assert.match(statuses[number - 1] ?? "", /^(ok|unknown)$/, `the status of ${subject}`);
      const skipped = statuses.slice(lastNumber, number - 1);
      assert.ok(hasGap || !skipped.includes("ok"), `${subject} follows number=${lastNumber}`);
      hasGap = false;
    }
  }
  const rest = statuses.slice(lastNumbersByPlayer.get(player) ?? 0);
  assert.ok(hasGap || !rest.includes("ok"), `the last events of topic=${actor} are missing`);
}
