// The client's rules in docs/reference/protocol.md, against gateways whose frames the tests choose.
import assert from "node:assert/strict";
import { once } from "node:events";
import { describe, test } from "node:test";
import { ADAPTERS } from "../lib/adapters.js";
import { Driver } from "../lib/driver.js";
import { STATUS, WELCOME } from "../lib/frames.js";
import { ScriptedGateway } from "../lib/scripted-gateway.js";
import { waitUntil } from "../lib/wait.js";

/** @import { DriverOptions, Outcome } from "../lib/driver.js" */
/** @typedef {{ first: ScriptedGateway, second: ScriptedGateway, unlisted: ScriptedGateway, client: Driver }} Fixture */

/** Above 2^53, where neighbouring integers are equal as doubles. */
const TOKEN = 2n ** 60n;
const ACTOR = "match/a";
const TOPIC = "chat/a";
const RECONNECT = 1;

/** @type {{ name: string, run: (fixture: Fixture) => Promise<void>, createOptions: () => Partial<DriverOptions> }[]} */
const rules = [];

/**
 * @param {string} name
 * @param {(fixture: Fixture) => Promise<void>} run
 * @param {() => Partial<DriverOptions>} [createOptions]
 */
function addRule(name, run, createOptions = () => ({})) {
  rules.push({ name, run, createOptions });
}

/** @param {(string | undefined)[]} tokens The answers to the client's requests; the last one repeats. */
function supplyTokens(...tokens) {
  let index = 0;
  return { getToken: () => tokens[Math.min(index++, tokens.length - 1)] };
}

/** @param {Promise<Outcome>[]} outcomes */
async function listStatuses(outcomes) {
  return (await Promise.all(outcomes)).map(({ status }) => status);
}

/**
 * Waits for the updates' bodies, events, positions, detachments and refusals of `expected`.
 *
 * @param {Driver} client
 * @param {string[]} expected
 */
async function expectEvents(client, expected) {
  const describeEvents = () =>
    client.events.flatMap((event) => {
      if (event.type === "update") {
        return `${event.fencingToken - TOKEN}.${event.sequence} ${event.body}`;
      }
      if (event.type === "event") {
        return `${event.cursor} ${event.body}`;
      }
      if (event.type === "position") {
        return `${event.cursor} ${event.isGap ? "gap" : "position"}`;
      }
      return /connected|outcome/.test(event.type) ? [] : `${event.type} ${event.status}`.trim();
    });
  await waitUntil(
    () => describeEvents().length >= expected.length,
    () => `${expected}, after ${describeEvents()}`,
  );
  assert.deepEqual(describeEvents(), expected);
}

/**
 * Connects, sends an input for each of `bodies`, and opens their session.
 *
 * @param {Fixture} fixture
 * @param {string[]} bodies
 */
async function beginInputs({ first, client }, bodies) {
  const outcomes = bodies.map((body) => client.sendInput(ACTOR, "move", body));
  await first.accept();
  await first.expectFrame({
    type: "BEGIN",
    channel: 1,
    actor: ACTOR,
    session: "",
    first_unconfirmed: 1,
    first_unsent: 1,
  });
  await first.expectNoFrame();
  first.send({ type: "SESSION", channel: 1, session: "one" });
  for (const [index, body] of bodies.entries()) {
    await first.expectFrame({
      type: "INPUT",
      sequence: index + 1,
      confirmed_distance: index,
      body,
    });
  }
  return outcomes;
}

addRule(
  "names one stream in each HELLO, with the number of WELCOMEs and the last ticket",
  async ({ first, second, client }) => {
    const refused = await first.expectFrame({ type: "HELLO", epoch: 0, token: "expired" });
    first.send({ type: "GOODBYE", status: STATUS.unauthenticated, action: 2 });
    const accepted = await second.accept({ ticket: 2 ** 40 });
    second.stop();
    const { hello } = await first.accept();

    assert.deepEqual([accepted.hello.epoch, accepted.hello.token, hello.epoch], [0, "valid", 1]);
    assert.deepEqual([accepted.hello.ticket, hello.ticket], [0, 2 ** 40]);
    assert.deepEqual([accepted.hello.stream, hello.stream], [refused.stream, refused.stream]);
    assert.ok(hello.stream.length === 16 && new Set(hello.stream).size > 4, "a random stream");
    await expectEvents(client, ["refused unauthenticated"]);
  },
  () => supplyTokens("expired", "valid"),
);

addRule(
  "applies deltas and parts, and resumes a watch from its last update",
  async ({ first, second, client }) => {
    client.watch(ACTOR);
    await first.accept();
    await first.expectFrame({
      type: "WATCH",
      channel: 1,
      actor: ACTOR,
      fencing_token: 0n,
      sequence: 0,
    });
    const call = client.call("match/b", "show");
    const { id } = await first.expectFrame({ type: "REQUEST", operation: 0, method: "show" });
    first.send(
      { type: "PART", channel: 1, bytes: "ab" },
      { type: "PART", channel: 0, bytes: "re" },
    );
    first.send({ type: "STATE", channel: 1, fencing_token: TOKEN, sequence: 3, body: "c" });
    first.send({ type: "RESULT", id, body: "ply" }, { type: "PART", channel: 1, bytes: [1, 0x10] });
    first.send({ type: "DELTA", channel: 1, sequence_step: 2, edits: "X" });
    first.send({ type: "PART", channel: 1, bytes: "unfinished" });
    assert.equal(String((await call).body), "reply");
    await first.expectNoFrame();
    first.stop();

    await second.accept();
    await second.expectFrame({ type: "WATCH", channel: 1, fencing_token: TOKEN, sequence: 5 });
    second.send({ type: "DETACHED", channel: 1 });
    second.send({ type: "STATE", channel: 1, fencing_token: TOKEN + 1n, sequence: 1, body: "new" });
    await expectEvents(client, ["0.3 abc", "0.5 aXc", "detached", "1.1 new"]);
  },
);

addRule("hands the token of a reply to the next gateway", async ({ first, second, client }) => {
  client.watch(ACTOR);
  await first.accept();
  await first.expectFrame({ type: "WATCH" });
  first.send({ type: "STATE", channel: 1, fencing_token: TOKEN, sequence: 9 });
  const call = client.call(ACTOR, "show");
  const { id } = await first.expectFrame({ type: "REQUEST" });
  first.send({ type: "RESULT", id, fencing_token: TOKEN + 1n });
  assert.equal((await call).fencingToken, TOKEN + 1n);
  first.stop();

  await second.accept();
  await second.expectFrame({ type: "WATCH", fencing_token: TOKEN + 1n, sequence: 0 });
});

addRule(
  "forgets a watch that is cancelled or closed, and reuses no channel",
  async ({ first, second, client }) => {
    await first.accept();
    client.watch(ACTOR);
    client.cancelWatch(ACTOR);
    client.watch(ACTOR);
    await first.expectFrame({ type: "WATCH", channel: 1 });
    await first.expectFrame({ type: "CLOSE", channel: 1 });
    await first.expectFrame({ type: "WATCH", channel: 2 });
    first.send(
      { type: "STATE", channel: 1, body: "late" },
      { type: "CLOSED", channel: 2, status: STATUS.forbidden },
    );
    await expectEvents(client, ["ended forbidden"]);
    first.stop();

    await second.accept();
    await second.expectNoFrame();
  },
);

addRule("resumes a subscription from its last cursor", async ({ first, second, client }) => {
  client.subscribe(TOPIC, "oldest");
  await first.accept();
  await first.expectFrame({ type: "SUBSCRIBE", channel: 1, actor: TOPIC, start: 1, cursor: "" });
  first.send(
    { type: "POSITION", channel: 1, cursor: "a" },
    { type: "EVENT", channel: 1, cursor: "b", body: "one" },
    { type: "PART", channel: 1, bytes: "tw" },
    { type: "EVENT", channel: 1, cursor: "\n\0", body: "o" },
    { type: "PART", channel: 1, bytes: "unfinished" },
  );
  await first.expectNoFrame();
  first.stop();

  await second.accept();
  await second.expectFrame({ type: "SUBSCRIBE", channel: 1, actor: TOPIC, cursor: "\n\0" });
  second.send(
    { type: "POSITION", channel: 1, is_gap: 1, cursor: "x" },
    { type: "EVENT", channel: 1, cursor: "y", body: "" },
  );
  await expectEvents(client, ["61 position", "62 one", "0a00 two", "78 gap", "79 "]);
});

addRule("subscribes after a stored cursor, and keeps that of a gap", async (fixture) => {
  const { first, second, client } = fixture;
  await first.accept();
  client.subscribe(TOPIC, "00ff61");
  const { cursor } = await first.expectFrame({ type: "SUBSCRIBE", channel: 1 });
  assert.equal(cursor.toString("hex"), "00ff61");
  first.send({ type: "POSITION", channel: 1, is_gap: 1, cursor: "x" });
  await expectEvents(client, ["78 gap"]);
  first.stop();

  await second.accept();
  await second.expectFrame({ type: "SUBSCRIBE", channel: 1, cursor: "x" });
});

addRule("forgets a subscription that is cancelled or closed", async ({ first, second, client }) => {
  await first.accept();
  client.subscribe(TOPIC);
  client.unsubscribe(TOPIC);
  client.subscribe(TOPIC);
  await first.expectFrame({ type: "SUBSCRIBE", channel: 1, start: 0, cursor: "" });
  await first.expectFrame({ type: "CLOSE", channel: 1 });
  await first.expectFrame({ type: "SUBSCRIBE", channel: 2 });
  first.send(
    { type: "EVENT", channel: 1, cursor: "a", body: "late" },
    { type: "CLOSED", channel: 2, status: STATUS.forbidden },
  );
  await expectEvents(client, ["ended forbidden"]);
  first.stop();

  await second.accept();
  await second.expectNoFrame();
});

addRule("leaves a gateway that mixes up watches and subscriptions", async (fixture) => {
  const { first, second, client } = fixture;
  client.subscribe(TOPIC);
  await first.accept();
  await first.expectFrame({ type: "SUBSCRIBE", channel: 1 });
  first.send({ type: "STATE", channel: 1, body: "state" });

  await second.accept();
  await second.expectFrame({ type: "SUBSCRIBE", channel: 1, cursor: "" });
  client.watch(ACTOR);
  await second.expectFrame({ type: "WATCH", channel: 2 });
  second.send({ type: "EVENT", channel: 2, cursor: "a", body: "event" });
  await first.accept();
  await expectEvents(client, ["refused unavailable", "detached", "refused unavailable"]);
});

addRule("ends a subscription when the server disconnects the player", async (fixture) => {
  const { first, second, client } = fixture;
  client.subscribe(TOPIC);
  await first.accept();
  await first.expectFrame({ type: "SUBSCRIBE" });
  first.send({ type: "GOODBYE", status: STATUS.forbidden, action: 0, message: "banned" });

  await expectEvents(client, ["refused forbidden", "ended forbidden"]);
  assert.equal(second.socket, undefined);
});

addRule("notices each end of a socket that follows a message at once", async (fixture) => {
  for (let index = 0; index < 20; index++) {
    const gateway = index % 2 === 0 ? fixture.first : fixture.second;
    await gateway.accept();
    gateway.send({ type: "GATEWAYS", urls: [] });
    gateway.socket?.terminate();
  }
});

addRule("leaves a silent gateway, and repeats no call", async ({ first, second, client }) => {
  const lostCall = client.call(ACTOR, "move", "lost");
  await first.accept({ ping_millis: 300 });
  await first.expectFrame({ type: "REQUEST" });
  assert.equal((await lostCall).status, "unknown");

  void client.call(ACTOR, "move", "next");
  await second.accept();
  await second.expectFrame({ type: "REQUEST", body: "next" });
});

addRule(
  "refuses the requests that a draining gateway has not answered",
  async ({ first, client }) => {
    await first.accept();
    await client.waitUntilConnected();
    const call = client.call(ACTOR, "move");
    assert.deepEqual(await Promise.all([1, 2, 3].map(() => client.tell(ACTOR, "move"))), [
      true,
      true,
      true,
    ]);
    await first.expectFrame({ type: "REQUEST", operation: 0 });
    const { id } = await first.expectFrame({ type: "REQUEST", operation: 1 });
    first.send(
      { type: "RESULT", id },
      { type: "GOODBYE", status: STATUS.unavailable, action: RECONNECT },
    );

    assert.equal((await call).status, "unavailable");
    await expectEvents(client, ["refused unavailable", "refused unavailable"]);
    assert.equal(await client.tell(ACTOR, "move"), false);
  },
);

addRule(
  "waits for the delay of a GOODBYE, whose other statuses leave a call unknown",
  async ({ first, second, client }) => {
    const call = client.call(ACTOR, "move");
    await first.accept();
    await first.expectFrame({ type: "REQUEST" });
    const startMs = performance.now();
    first.send({
      type: "GOODBYE",
      status: STATUS.rate_limited,
      action: RECONNECT,
      delay_millis: 500,
    });

    assert.equal((await call).status, "unknown");
    await second.accept();
    assert.ok(performance.now() - startMs >= 500, "it reconnected before the delay");
  },
);

addRule("ends everything when a GOODBYE says to stop", async (fixture) => {
  const { first, second, client } = fixture;
  const outcomes = await beginInputs(fixture, ["sent"]);
  client.watch(ACTOR);
  await first.expectFrame({ type: "WATCH" });
  first.send({ type: "GOODBYE", status: STATUS.malformed, action: 0 });

  await expectEvents(client, ["refused malformed", "detached", "ended malformed"]);
  outcomes.push(client.call(ACTOR, "move"), client.sendInput(ACTOR, "move"));
  assert.deepEqual(await listStatuses(outcomes), ["unknown", "malformed", "malformed"]);
  assert.equal(second.socket, undefined);
});

addRule(
  "times out a request that waits as refused, and a sent one as unknown",
  async ({ first, client }) => {
    assert.equal((await client.call(ACTOR, "move")).status, "unavailable");
    await first.accept();
    await client.waitUntilConnected();
    assert.equal((await client.call(ACTOR, "move", "sent")).status, "unknown");
    const { id } = await first.expectFrame({ type: "REQUEST", body: "sent" });
    first.send({ type: "RESULT", id });
    await first.expectNoFrame();
  },
  () => ({ requestTimeoutMillis: 200 }),
);

addRule("classifies the statuses of a later release", async ({ first, client }) => {
  const outcomes = [9, 200].map(() => client.call(ACTOR, "move"));
  await first.accept();
  for (const status of [9, 200]) {
    first.send({ type: "RESULT", id: (await first.expectFrame({ type: "REQUEST" })).id, status });
  }
  assert.deepEqual(await listStatuses(outcomes), ["unknown", "other"]);
});

addRule(
  "refuses an oversized body or name itself, and leaves no gap in the inputs",
  async ({ first, client }) => {
    const body = "x".repeat(1_001);
    const outcomes = [client.call(ACTOR, "move", body), client.sendInput(ACTOR, "move", body)];
    void client.sendInput(ACTOR, "move", "fits");
    assert.equal((await client.call(`match/${"a".repeat(20_000)}`, "move")).status, "malformed");
    await first.accept();
    await first.expectFrame({ type: "BEGIN" });
    first.send({ type: "SESSION", channel: 1, session: "one" });
    await first.expectFrame({ type: "INPUT", sequence: 1, body: "fits" });
    outcomes.push(client.call(ACTOR, "move", body), client.sendInput(ACTOR, "move", body));

    assert.deepEqual(await listStatuses(outcomes), Array(4).fill("too_large"));
    await first.expectNoFrame();
  },
);

addRule("repeats only the unconfirmed inputs on the next gateway", async (fixture) => {
  const { first, second, client } = fixture;
  const outcomes = await beginInputs(fixture, ["a", "b", "c", "d"]);
  first.send({ type: "OUTCOME", channel: 1, sequence: 2, status: STATUS.expired });
  await outcomes[1];
  first.stop();
  await waitUntil(() => !client.isConnected);
  outcomes.push(client.sendInput(ACTOR, "move", "e", { expectsReply: true }));
  await client.tell(ACTOR, "move");

  await second.accept();
  await second.expectFrame({
    type: "BEGIN",
    channel: 1,
    session: "one",
    first_unconfirmed: 3,
    first_unsent: 5,
  });
  await second.expectFrame({
    type: "INPUT",
    sequence: 3,
    confirmed_distance: 0,
    flags: 0,
    body: "c",
  });
  await second.expectFrame({ type: "INPUT", sequence: 4, confirmed_distance: 1, body: "d" });
  await second.expectFrame({
    type: "INPUT",
    sequence: 5,
    confirmed_distance: 2,
    flags: 1,
    body: "e",
  });
  second.send(
    { type: "PART", channel: 1, bytes: "re" },
    { type: "OUTCOME", channel: 1, sequence: 5, body: "ply" },
  );
  assert.deepEqual(await listStatuses(outcomes), ["ok", "expired", "ok", "ok", "ok"]);
  assert.equal(String((await outcomes[4])?.body), "reply");
});

addRule("repeats only the unapplied inputs in a new session", async (fixture) => {
  const { first } = fixture;
  const outcomes = await beginInputs(fixture, ["a", "b", "c"]);
  first.send({ type: "CLOSED", channel: 1, status: STATUS.session_ended, first_unapplied: 3 });

  await first.expectFrame({
    type: "BEGIN",
    channel: 1,
    session: "",
    first_unconfirmed: 3,
    first_unsent: 3,
  });
  first.send({ type: "SESSION", channel: 1, session: "two" });
  await first.expectFrame({ type: "INPUT", sequence: 3, confirmed_distance: 0, body: "c" });
  first.send({ type: "OUTCOME", channel: 1, sequence: 3, status: STATUS.ok_without_reply });
  assert.deepEqual(await listStatuses(outcomes), ["unknown", "unknown", "ok"]);
});

addRule(
  "refuses the unapplied inputs of a refused channel, and begins again for the next",
  async (fixture) => {
    const { first, client } = fixture;
    const outcomes = await beginInputs(fixture, ["a", "b"]);
    first.send({ type: "CLOSED", channel: 1, status: STATUS.forbidden, first_unapplied: 2 });
    assert.deepEqual(await listStatuses(outcomes), ["unknown", "forbidden"]);
    await first.expectNoFrame();

    const outcome = client.sendInput(ACTOR, "move");
    await first.expectFrame({ type: "BEGIN", channel: 1, session: "", first_unconfirmed: 3 });
    first.send({ type: "CLOSED", channel: 1, status: STATUS.not_found, first_unapplied: 3 });
    assert.equal((await outcome).status, "not_found");
  },
);

addRule("refuses inputs beyond the window until earlier ones are confirmed", async (fixture) => {
  const { first, client } = fixture;
  const outcomes = await beginInputs(fixture, [..."12345678"]);
  assert.equal((await client.sendInput("match/b", "move")).status, "overloaded");
  first.send({ type: "OUTCOME", channel: 1, sequence: 8 });
  await Promise.all(outcomes);

  for (const sequence of [9, 10]) {
    void client.sendInput(ACTOR, "move", "x".repeat(1_000));
    await first.expectFrame({ type: "INPUT", sequence });
  }
  assert.equal((await client.sendInput(ACTOR, "move", "x")).status, "overloaded");
});

addRule(
  "expires an unsent input itself, and gives a sent one a time on the clock of PONG",
  async ({ first, client }) => {
    assert.equal(
      (await client.sendInput(ACTOR, "move", "a", { lifetimeMillis: 50 })).status,
      "expired",
    );
    const { pong } = await first.accept();
    void client.sendInput(ACTOR, "move", "b", { lifetimeMillis: 100_000 });
    await first.expectFrame({ type: "BEGIN" });
    first.send({ type: "SESSION", channel: 1, session: "one" });
    const input = await first.expectFrame({ type: "INPUT", sequence: 1, flags: 2, body: "b" });
    first.send({ type: "PING" });
    const laterPong = await first.expectFrame({ type: "PONG" });

    const sentMillis = input.expiry_millis - 100_000;
    assert.ok(
      pong.client_millis <= sentMillis && sentMillis <= laterPong.client_millis,
      `sentMillis=${sentMillis}`,
    );
  },
);

addRule(
  "closes the idle channel that it used least recently at the gateway's limit",
  async (fixture) => {
    const { first, client } = fixture;
    await beginInputs(fixture, ["unconfirmed"]);
    for (const channel of [2, 3, 4]) {
      const outcome = client.sendInput(`match/${channel}`, "move");
      await first.expectFrame({ type: "BEGIN", channel });
      first.send({ type: "SESSION", channel, session: "one" });
      await first.expectFrame({ type: "INPUT", channel });
      first.send({ type: "OUTCOME", channel, sequence: 1 });
      await outcome;
    }
    client.watch(ACTOR);
    await first.expectFrame({ type: "CLOSE", channel: 2 });
    await first.expectFrame({ type: "WATCH", channel: 5 });
  },
);

addRule("holds the inputs of further actors until a channel is idle", async (fixture) => {
  const { first, client } = fixture;
  await beginInputs(fixture, ["unconfirmed"]);
  for (const channel of [2, 3, 4]) {
    void client.sendInput(`match/${channel}`, "move");
    await first.expectFrame({ type: "BEGIN", channel });
  }
  const expired = client.sendInput("match/5", "move", "", { lifetimeMillis: 50 });
  void client.sendInput("match/6", "move", "held");
  void client.sendInput("match/7", "move");
  assert.equal((await expired).status, "expired");
  await first.expectNoFrame();

  first.send({ type: "OUTCOME", channel: 1, sequence: 1 });
  await first.expectFrame({ type: "CLOSE", channel: 1 });
  await first.expectFrame({ type: "BEGIN", channel: 6, actor: "match/6" });
  first.send({ type: "SESSION", channel: 6, session: "one" });
  await first.expectFrame({ type: "INPUT", channel: 6, body: "held" });
  await first.expectNoFrame();
});

addRule("lets a channel that is never idle yield its slot to a held one", async (fixture) => {
  const { first, client } = fixture;
  const [earlier] = await beginInputs(fixture, ["earlier"]);
  for (const channel of [2, 3, 4]) {
    client.watch(`match/${channel}`);
    await first.expectFrame({ type: "WATCH", channel });
  }
  void client.sendInput("match/5", "move", "held");
  const later = client.sendInput(ACTOR, "move", "later");
  await client.tell(ACTOR, "move", "marker");
  await first.expectFrame({ type: "REQUEST", body: "marker" });

  first.send({ type: "OUTCOME", channel: 1, sequence: 1 });
  await first.expectFrame({ type: "CLOSE", channel: 1 });
  for (const [channel, actor, body] of [
    [5, "match/5", "held"],
    [6, ACTOR, "later"],
  ]) {
    await first.expectFrame({ type: "BEGIN", channel, actor, session: "" });
    first.send({ type: "SESSION", channel, session: "one" });
    await first.expectFrame({ type: "INPUT", channel, sequence: 1, body });
    first.send({ type: "OUTCOME", channel, sequence: 1 });
    if (channel === 5) {
      await first.expectFrame({ type: "CLOSE", channel });
    }
  }
  assert.deepEqual([(await earlier)?.status, (await later).status], ["ok", "ok"]);
});

addRule("closes the socket of each upgrade that is refused", async ({ first, second }) => {
  const sockets = new Set();
  let attemptCount = 0;
  for (const { server } of [first, second]) {
    server.handleUpgrade = (_, socket) => {
      attemptCount++;
      sockets.add(socket);
      socket.on("error", () => {});
      socket.on("end", () => socket.destroy()).on("close", () => sockets.delete(socket));
      socket.resume().write("HTTP/1.1 503 Service Unavailable\r\nContent-Length: 4\r\n\r\ndown");
    };
  }
  await waitUntil(() => attemptCount >= 10);
  await waitUntil(() => sockets.size <= 2);
});

addRule("holds no input while watches have all channels", async ({ first, client }) => {
  await first.accept();
  for (const channel of [1, 2, 3, 4]) {
    client.watch(`match/${channel}`);
    await first.expectFrame({ type: "WATCH", channel });
  }
  const outcome = client.sendInput(ACTOR, "move");
  await first.expectFrame({ type: "BEGIN", channel: 5 });
  first.send({ type: "CLOSED", channel: 5, status: STATUS.overloaded, first_unapplied: 1 });
  assert.equal((await outcome).status, "overloaded");
});

addRule("connects although each socket takes 4 s to open", async ({ first, second }) => {
  first.upgradeDelayMillis = second.upgradeDelayMillis = 4_000;
  await waitUntil(() => [...first.frames, ...second.frames].some(({ type }) => type === "HELLO"));
});

// If each failure extended the timeout, the unanswered request would outlast the test's 60 s.
addRule(
  "asks for a token again after the plain timeout, however long it has been offline",
  async ({ first, second }) => {
    await waitUntil(() => first.frames.length + second.frames.length > 0);
  },
  () => ({
    ...supplyTokens(...Array(12).fill("-"), undefined, "valid"),
    requestTimeoutMillis: 5_000,
  }),
);

addRule(
  "renews its token, and asks again after a failure or the same token",
  async ({ first, client }) => {
    await first.accept();
    first.send({ type: "RENEW" });
    await first.expectFrame({ type: "TOKEN", token: "second" });
    assert.equal(client.countEvents("disconnected"), 0);
  },
  () => supplyTokens("first", "-", "first", "second"),
);

addRule(
  "asks for a token again if a request fails or never ends",
  async ({ second }) => {
    assert.equal((await second.accept()).hello.token, "valid");
  },
  () => ({ ...supplyTokens(undefined, "-", "-", "valid"), requestTimeoutMillis: 500 }),
);

addRule(
  "fails over to a gateway that was named, also only earlier",
  async ({ first, second, unlisted }) => {
    await first.accept();
    first.send(
      { type: "GATEWAYS", urls: ["not a URL", unlisted.url] },
      { type: "GATEWAYS", urls: [] },
    );
    await first.expectNoFrame();
    second.stop();
    first.stop();
    await unlisted.accept();
  },
);

addRule(
  "uses no named gateway without discovery",
  async ({ first, second, unlisted }) => {
    await first.accept();
    first.send({ type: "GATEWAYS", urls: [unlisted.url] });
    await first.expectNoFrame();
    second.stop();
    first.socket?.terminate();
    await first.accept();
    assert.equal(unlisted.socket, undefined);
  },
  () => ({ discoversGateways: false }),
);

addRule(
  "moves near an actor once the gateway has answered",
  async ({ first, unlisted, client }) => {
    const pending = client.call(ACTOR, "slow");
    const move = client.moveNear(ACTOR);
    const body = JSON.stringify({ gateway: unlisted.url });
    await first.accept();
    const { id } = await first.expectFrame({ type: "REQUEST", operation: 0 });
    first.send({
      type: "RESULT",
      id: (await first.expectFrame({ type: "REQUEST", operation: 3 })).id,
      body,
    });
    assert.equal(await move, true);
    await first.expectFrame({ type: "LEAVE" });
    const repeatedMove = client.moveNear(ACTOR);
    first.send(
      { type: "RESULT", id },
      { type: "GOODBYE", status: STATUS.unavailable, action: RECONNECT },
    );

    assert.equal((await pending).status, "ok");
    await unlisted.accept();
    unlisted.send({
      type: "RESULT",
      id: (await unlisted.expectFrame({ type: "REQUEST" })).id,
      body,
    });
    assert.equal(await repeatedMove, false);
    assert.deepEqual(first.frames, []);
  },
);

for (const [name, message] of Object.entries({
  "a truncated frame": Buffer.from("4705", "hex"),
  "a delta without a base": Buffer.from("46020201", "hex"),
  "an outcome of an unsent input": Buffer.from("4903010200", "hex"),
  "a text message": "{}",
})) {
  addRule(`continues on the next gateway after ${name}`, async (fixture) => {
    const { first, second, client } = fixture;
    await beginInputs(fixture, ["a"]);
    client.watch(ACTOR);
    await first.expectFrame({ type: "WATCH", channel: 2 });
    first.socket?.send(message);

    await second.accept();
    await second.expectFrame({ type: "WATCH" });
    await second.expectFrame({ type: "BEGIN", session: "one", first_unconfirmed: 1 });
    assert.equal(client.countEvents("outcome") + client.countEvents("update"), 0);
  });
}

addRule("sends its last messages and ends its idle sessions when it is closed", async (fixture) => {
  const { first, client } = fixture;
  const [outcome] = await beginInputs(fixture, ["a"]);
  first.send({ type: "OUTCOME", channel: 1, sequence: 1 });
  await outcome;
  void client.tell(ACTOR, "move", "last");
  const closing = client.close();

  await first.expectFrame({ type: "REQUEST", body: "last" });
  await first.expectFrame({ type: "CLOSE", channel: 1 });
  await first.expectFrame({ type: "LEAVE" });
  first.socket?.close();
  await closing;
});

addRule("reports the tells that are refused while it closes", async ({ first, client }) => {
  await first.accept();
  await Promise.all(["a", "b", "c"].map((body) => client.tell(ACTOR, "move", body)));
  const closing = client.close();
  const accepted = await first.expectFrame({ type: "REQUEST", body: "a" });
  const refused = await first.expectFrame({ type: "REQUEST", body: "b" });
  await first.expectFrame({ type: "REQUEST", body: "c" });
  await first.expectFrame({ type: "LEAVE" });

  first.send({ type: "RESULT", id: accepted.id });
  first.send({ type: "RESULT", id: refused.id, status: STATUS.forbidden });
  first.send({ type: "GOODBYE", status: STATUS.unavailable, action: RECONNECT });
  first.socket?.close();
  await closing;
  await expectEvents(client, ["refused forbidden", "refused unavailable"]);
});

addRule("reports unconfirmed tells if its close crosses a drain", async ({ first, client }) => {
  await first.accept();
  await client.tell(ACTOR, "move", "a");
  const closing = client.close();
  const { id } = await first.expectFrame({ type: "REQUEST", body: "a" });
  await first.expectFrame({ type: "LEAVE" });

  first.send(
    { type: "RESULT", id },
    { type: "UNCONFIRMED" },
    { type: "GOODBYE", status: STATUS.unavailable, action: RECONNECT },
  );
  first.socket?.close();
  await closing;
  await expectEvents(client, ["refused internal_error"]);
});

addRule("stops instead of continuing as another caller", async ({ first, second, client }) => {
  await first.accept({ caller: "ann" });
  first.stop();
  await second.expectFrame({ type: "HELLO" });
  const outcomes = [client.sendInput(ACTOR, "move", "a"), client.call(ACTOR, "show")];
  assert.equal(await client.tell(ACTOR, "move"), false);

  second.send({ ...WELCOME, caller: "bob" }, { type: "PING", ping_id: 7 });

  await expectEvents(client, ["refused unauthenticated"]);
  assert.deepEqual(await listStatuses(outcomes), ["unauthenticated", "unauthenticated"]);
  assert.equal((await client.call(ACTOR, "show")).status, "unauthenticated");
  assert.deepEqual(second.frames, []);
});

addRule(
  "reports a gap if a connection ends before a subscription's first position",
  async ({ first, second, client }) => {
    client.subscribe(TOPIC, "next");
    await first.accept();
    await first.expectFrame({ type: "SUBSCRIBE", start: 0, cursor: "" });
    first.stop();

    await second.accept();
    await second.expectFrame({ type: "SUBSCRIBE", start: 0, cursor: "" });
    second.send({ type: "POSITION", channel: 1, cursor: "a" });
    await expectEvents(client, ["61 gap"]);
  },
);

for (const adapter of ADAPTERS) {
  describe(adapter.name, { concurrency: 3 }, () => {
    for (const { name, run, createOptions } of rules) {
      test(name, async (context) => {
        const first = await ScriptedGateway.start(context);
        const second = await ScriptedGateway.start(context);
        const unlisted = await ScriptedGateway.start(context);
        const client = new Driver(adapter, {
          urls: [first.url, second.url],
          getToken: () => "valid",
          requestTimeoutMillis: 60_000,
          ...createOptions(),
        });
        context.after(() => client.close());
        await run({ first, second, unlisted, client });
      });
    }
  });
}

// The other clients leave this to the WebSocket of their platform.
for (const adapter of ADAPTERS.filter(({ name }) => name === "cpp")) {
  test("cpp reads the last messages of a closed socket after a write has failed", async (context) => {
    const gateway = await ScriptedGateway.start(context);
    const options = { urls: [gateway.url], getToken: () => "valid", requestTimeoutMillis: 60_000 };
    const client = new Driver(adapter, options);
    context.after(() => client.close());
    await gateway.accept();
    const call = client.call(ACTOR, "show");
    const { id } = await gateway.expectFrame({ type: "REQUEST" });

    client.sendSignal("SIGSTOP");
    // The first PONG causes a reset, and the next write fails.
    for (let pingId = 0; pingId < 200; pingId++) {
      gateway.send({ type: "PING", ping_id: pingId });
    }
    gateway.send({ type: "RESULT", id });
    await waitUntil(() => gateway.socket?.bufferedAmount === 0);
    gateway.stop();
    await once(/** @type {import("ws").WebSocket} */ (gateway.socket), "close");
    client.sendSignal("SIGCONT");

    assert.equal((await call).status, "ok");
  });
}
