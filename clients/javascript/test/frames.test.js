// Runs clients/conformance/frames.json, and mutates its cases. FUZZ_SEED and FUZZ_COUNT change the run.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { encodeFrames, WELCOME } from "../../conformance/lib/frames.js";
import { ClientCore } from "../src/core.js";
import { applyDelta } from "../src/delta.js";
import * as frames from "../src/frames.js";
import { Parts } from "../src/parts.js";

const { decodeFrames, NO_BYTES, ProtocolError } = frames;

/** @type {Record<string, any[]>} */
const CASES = JSON.parse(
  readFileSync(new URL("../../conformance/frames.json", import.meta.url), "utf8"),
);
const SEED = Number(process.env.FUZZ_SEED ?? 1);
const COUNT = Number(process.env.FUZZ_COUNT ?? 20_000);
const BYTES_FIELDS = ["stream", "session", "cursor", "body", "edits", "bytes"];
const EDGE_BYTES = [0, 1, 2, 0x0f, 0x7f, 0x80, 0xf0, 0xff];

/** @param {string} hex */
const parseHex = (hex) => new Uint8Array(Buffer.from(hex, "hex"));

/** @param {string} group */
function listCases(group) {
  assert.ok(CASES[group]?.length, `group=${group} has cases`);
  return CASES[group];
}

/**
 * Converts a frame of the file to the client's names and types.
 *
 * @param {Record<string, any>} frame
 */
function convertFrame(frame) {
  return Object.fromEntries(
    Object.entries(frame).map(([name, value]) => [
      name
        .replace("is_reply_expected", "expects_reply")
        .replace(/_(.)/g, (_, first) => first.toUpperCase()),
      BYTES_FIELDS.includes(name)
        ? parseHex(value)
        : name === "fencing_token"
          ? BigInt(value)
          : value === -1
            ? undefined
            : value,
    ]),
  );
}

test("decodes the valid frames, and refuses the invalid ones", () => {
  for (const { name, hex, frames } of listCases("gateway_valid")) {
    assert.deepEqual(decodeFrames(parseHex(hex)), frames.map(convertFrame), name);
  }
  for (const { name, hex } of listCases("gateway_invalid")) {
    assert.throws(() => decodeFrames(parseHex(hex)), ProtocolError, name);
  }
});

test("encodes the valid frames", () => {
  for (const testCase of listCases("client_valid").filter((testCase) => !testCase.is_decode_only)) {
    const messages = testCase.frames.map((/** @type {{ type: string }} */ frame) =>
      Object(frames)[`encode${frame.type[0]}${frame.type.slice(1).toLowerCase()}`](
        convertFrame(frame),
      ),
    );
    assert.equal(Buffer.concat(messages).toString("hex"), testCase.hex, testCase.name);
  }
});

test("applies the valid deltas, and refuses the invalid ones", () => {
  for (const { name, base, edits, result } of listCases("delta_valid")) {
    assert.deepEqual(applyDelta(parseHex(base), parseHex(edits)), parseHex(result), name);
  }
  for (const { name, base, edits } of listCases("delta_invalid")) {
    assert.throws(() => applyDelta(parseHex(base), parseHex(edits)), ProtocolError, name);
  }
});

test("refuses a body of over 64 MiB", () => {
  const base = new Uint8Array(1 << 20);
  // Each edit copies the base and shifts back to its start.
  const edit = "8080400ff0ff7f";
  assert.equal(applyDelta(base, parseHex(edit)).length, 2 << 20);
  assert.throws(() => applyDelta(base, parseHex(edit.repeat(100_000))), ProtocolError);
  const parts = new Parts();
  assert.throws(
    () =>
      Array(65)
        .fill(base)
        .forEach((bytes) => parts.add(bytes)),
    ProtocolError,
  );
});

class Mutator {
  #state = SEED;

  /** @param {number} count */
  drawIndex(count) {
    this.#state = (this.#state * 48_271) % 2_147_483_647;
    return this.#state % count;
  }

  /** @type {<T>(items: T[]) => T} */
  chooseItem = (items) => /** @type {any} */ (items[this.drawIndex(items.length)]);

  /** @param {string} hex */
  mutate(hex) {
    const bytes = [...parseHex(hex)];
    for (let count = 1 + this.drawIndex(3); count > 0; count--) {
      const value = this.drawIndex(2) ? this.chooseItem(EDGE_BYTES) : this.drawIndex(256);
      const inserted = Array(this.drawIndex(10) ? this.drawIndex(2) : 8).fill(value);
      bytes.splice(this.drawIndex(bytes.length + 1), this.drawIndex(3), ...inserted);
    }
    return Uint8Array.from(bytes);
  }
}

/**
 * Any error but a refusal fails the test, and so does a run that never reaches one of the two results.
 *
 * @param {(mutator: Mutator) => void} decode
 */
function runMutations(decode) {
  const mutator = new Mutator();
  let refusedCount = 0;
  for (let index = 0; index < COUNT; index++) {
    try {
      decode(mutator);
    } catch (error) {
      if (!(error instanceof ProtocolError)) {
        throw error;
      }
      refusedCount++;
    }
  }
  assert.ok(
    refusedCount > COUNT * 0.05 && refusedCount < COUNT * 0.95,
    `refusedCount=${refusedCount}`,
  );
}

test("decodes or refuses mutated frames", () => {
  runMutations((mutator) =>
    decodeFrames(mutator.mutate(mutator.chooseItem(listCases("gateway_valid")).hex)),
  );
});

test("applies or refuses mutated deltas", () => {
  runMutations((mutator) => {
    const { base, edits } = mutator.chooseItem(listCases("delta_valid"));
    assert.ok(applyDelta(parseHex(base), mutator.mutate(edits), 128).length <= 128);
  });
});

test("ends each message once, whatever the gateway sends", () => {
  const mutator = new Mutator();
  const ignore = () => {};
  const greeting = encodeFrames([{ ...WELCOME, window_count: 1_024 }, { type: "PING" }]);
  for (let round = 0; round < COUNT / 100; round++) {
    let nowMillis = 0;
    /** @type {(() => void)[]} */
    const events = [];
    const core = new ClientCore(
      {
        urls: ["http://gateway.test"],
        player: "",
        discoversGateways: true,
        requestTimeoutMillis: 1_000,
        silenceTimeoutMillis: 3_000,
      },
      {
        getMillis: () => nowMillis,
        getSuspendedMillis: () => 0,
        getRandom: () => 0,
        requestToken: (id) => events.push(() => core.handleToken(id, "")),
        openSocket: () => events.push(() => core.handleMessage(greeting)),
        sendMessage: ignore,
        closeSocket: ignore,
        onConnectionChange: ignore,
        onRefused: ignore,
      },
    );
    const outcomeCounts = Array(200).fill(0);
    const message = { actor: "match/a", method: "move", body: NO_BYTES };
    core.addWatch("match/a", { onUpdate: ignore, onDetached: ignore, onRefused: ignore });
    const topicListener = { onEvent: ignore, onPosition: ignore, onRefused: ignore };
    for (let index = 0; index < outcomeCounts.length; index += 2, nowMillis += 50) {
      if (index === 2) {
        // It gets the channel number of the cases, after the watch and the inputs.
        core.addSubscription("chat/a", topicListener, { cursor: "", fromOldest: false });
      }
      core.poll();
      while (events.length > 0) {
        events.shift()?.();
      }
      core.sendRequest({ ...message, operation: 0, onOutcome: () => outcomeCounts[index]++ });
      core.sendInput("match/a", {
        ...message,
        expectsReply: false,
        expiryMillis: undefined,
        onOutcome: () => outcomeCounts[index + 1]++,
      });
      const { hex } = mutator.chooseItem(listCases("gateway_valid"));
      core.handleMessage(mutator.drawIndex(2) ? parseHex(hex) : mutator.mutate(hex));
    }
    core.stop();
    assert.deepEqual(new Set(outcomeCounts), new Set([1]), `round=${round} of seed=${SEED}`);
  }
});
