// All clients at once against real nodes, each of which is a host and a gateway.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { ADAPTERS, EXAMPLES } from "../lib/adapters.js";
import { listNumbers, parseLog } from "../lib/checks.js";
import { Cluster } from "../lib/cluster.js";
import { Driver } from "../lib/driver.js";
import { Link } from "../lib/link.js";
import { isTopic, Load } from "../lib/load.js";
import { waitUntil } from "../lib/wait.js";

/** @import { TestContext } from "node:test" */
/** @import { Adapter } from "../lib/adapters.js" */
/** @import { DriverOptions } from "../lib/driver.js" */

const NODE_COUNT = 4;
/** No test harms this node. */
const HEALTHY_NODE = 0;
const KINDS = ["plain", "durable", "replicated"].flatMap((kind) => [kind, `${kind}-topic`]);
const SHORT_TOKEN_SECONDS = 4;

const cluster = new Cluster();
const healthyUrl = cluster.getGatewayUrl(HEALTHY_NODE);
/** @type {string[]} */
const downAddresses = [];
let nameCount = 0;

before(() => cluster.start(NODE_COUNT));
after(() => cluster.stop());

/** @param {string} prefix */
const createName = (prefix) => `${prefix}-${nameCount++}`;

/**
 * @param {TestContext} context
 * @param {Adapter} adapter
 * @param {Partial<DriverOptions> & { player?: string }} [options]
 */
function startClient(context, adapter, { player = createName(adapter.name), ...options } = {}) {
  const getToken = () => cluster.issueToken(player);
  const client = new Driver(adapter, { urls: [healthyUrl], getToken, ...options });
  context.after(() => client.close());
  return client;
}

/**
 * @param {TestContext} context
 * @param {Adapter} adapter
 * @param {Partial<DriverOptions> & { player?: string }} options
 */
async function startLoad(
  context,
  adapter,
  options,
  actors = KINDS.map((kind) => createName(`${kind}/a`)),
) {
  const { player = createName(adapter.name) } = options;
  const client = startClient(context, adapter, { ...options, player });
  await client.waitUntilConnected();
  const load = new Load(client, player, actors);
  context.after(() => load.stop());
  await load.waitForProgress(25);
  return load;
}

/**
 * @param {TestContext} context
 * @param {Load[]} loads
 * @param {(actor: string) => boolean} [hasLostState]
 */
async function finishLoads(context, loads, hasLostState = () => false) {
  await Promise.all(loads.map((load) => load.waitForProgress()));
  loads.forEach((load) => load.stop());
  await Promise.all(loads.map((load) => load.waitForOutcomes()));
  loads.forEach((load) => context.diagnostic(load.describeOutcomes()));
  await Promise.all(loads.map((load) => load.checkRecord(hasLostState)));
}

/**
 * Starts actors of `kind` until one has `node` as its host, or has another one. Placement leaves it there.
 *
 * @param {Driver} client
 * @param {string} kind
 * @param {number} node
 * @param {boolean} isOnNode
 */
function startActor(client, kind, node, isOnNode) {
  return waitUntil(async () => {
    const actor = createName(`${kind}/a`);
    const isPinned =
      (await client.call(actor, "append", "0")).status === "ok" &&
      (await client.call(createName("pin/a"), "pin", JSON.stringify(actor))).status === "ok";
    const url = isPinned && (await findGateway(client, actor));
    return url && (url === cluster.getGatewayUrl(node)) === isOnNode ? actor : undefined;
  });
}

/**
 * @param {Driver} client
 * @param {string} actor
 * @returns {Promise<string | undefined>} The gateway on the actor's host.
 */
async function findGateway(client, actor) {
  const { status, body } = await client.lookup(actor);
  return status === "ok" ? JSON.parse(String(body)).gateway : undefined;
}

/**
 * @param {Load} load
 * @param {string} actor
 */
function countActivations(load, actor) {
  return new Set(load.client.listUpdates(actor).map((update) => update.fencingToken)).size;
}

/**
 * Names logs that keep moving between `node` and two others, and topics that placement may move.
 *
 * @param {Driver} scout
 * @param {number} node
 */
async function createMovingActors(scout, node) {
  const anchors = await Promise.all(
    [node, HEALTHY_NODE, (node % (NODE_COUNT - 1)) + 1].map((host) =>
      startActor(scout, "plain", host, true),
    ),
  );
  const suffix = anchors.map((anchor) => anchor.replace("plain/", "~")).join("");
  return KINDS.map((kind) => createName(`${kind}/moving`) + suffix);
}

/**
 * Waits until each log of `actors` has moved `moveCount` more times.
 *
 * @param {Load} load
 * @param {string[]} actors
 * @param {number} moveCount
 */
function waitForMoves(load, actors, moveCount) {
  const waits = actors
    .filter((actor) => !isTopic(actor))
    .map((actor) => {
      const expectedCount = countActivations(load, actor) + moveCount;
      return waitUntil(
        () => countActivations(load, actor) >= expectedCount,
        () => `a move of actor=${actor}`,
      );
    });
  return Promise.all(waits);
}

/**
 * Runs a fault of `node`. Of each client, one player loses its gateway, one its actors' host, one
 * both, and one its gateway while its actors move to and from that node.
 *
 * @param {TestContext} context
 * @param {number} node
 * @param {string[]} command The words of `kinetra cluster` before the node.
 */
async function runFault(context, node, command) {
  // Placement gives actors to a node that has just returned, so those moves overlap the fault too.
  for (const address of downAddresses.splice(0)) {
    await cluster.runCommand("restart", "--watch=0s", address);
  }
  const scout = startClient(context, /** @type {Adapter} */ (ADAPTERS[0]));
  /** @param {boolean} isOnNode */
  const startActors = (isOnNode) =>
    Promise.all(KINDS.map((kind) => startActor(scout, kind, node, isOnNode)));
  const [hostedActors, otherActors] = [await startActors(true), await startActors(false)];
  const movingActors = await createMovingActors(scout, node);
  // The client knows no other gateway than the one that fails, unless that one has named it.
  const urls = [cluster.getGatewayUrl(node)];
  const groups = await Promise.all(
    ADAPTERS.map((adapter) =>
      Promise.all([
        startLoad(context, adapter, { urls }, otherActors),
        startLoad(context, adapter, {}, hostedActors),
        startLoad(context, adapter, { urls }, hostedActors),
        startLoad(context, adapter, { urls }, movingActors),
      ]),
    ),
  );
  const loads = groups.flat();
  const movingLoad = /** @type {Load} */ (loads.at(-1));
  await waitForMoves(movingLoad, movingActors, 2);
  for (const actor of hostedActors) {
    assert.equal(await findGateway(scout, actor), urls[0], `the host of actor=${actor}`);
  }

  await cluster.runCommand(...command, cluster.getAddress(node));
  downAddresses.push(...(command[0] === "freeze" ? [] : [cluster.getAddress(node)]));
  await Promise.all(loads.map((load) => load.waitForProgress()));
  if (command[0] === "freeze") {
    // The node wakes with the clients' old frames in its sockets, and with its old actors.
    await cluster.runCommand("resume", cluster.getAddress(node));
    await cluster.waitUntilReady(node);
  }
  await waitForMoves(movingLoad, movingActors, 1);
  context.diagnostic(
    `activations: ${movingActors.map((actor) => countActivations(movingLoad, actor))}`,
  );

  /** @param {string} actor */
  const canLoseState = (actor) => command[0] !== "drain" && /^plain/.test(actor);
  const crashedActors = hostedActors.filter(canLoseState);
  /** @param {string} actor */
  const hasOtherOrigin = (actor) =>
    new Set(movingLoad.client.listUpdates(actor).map(({ body }) => parseLog(body).origin)).size > 1;
  const lostMovingActors = movingActors.filter(
    (actor) => canLoseState(actor) && (isTopic(actor) || hasOtherOrigin(actor)),
  );
  await finishLoads(context, loads, (actor) =>
    [...crashedActors, ...lostMovingActors].includes(actor),
  );
  for (const [gatewayLoad, hostLoad] of groups) {
    assert.ok(gatewayLoad.client.countEvents("connected") > 1, "the fault has hit the gateway");
    for (const topic of crashedActors.filter(isTopic)) {
      const entries = hostLoad.client.listTopicEntries(topic);
      assert.ok(
        entries.some((entry) => entry.type === "position" && entry.isGap),
        `topic=${topic} has a gap`,
      );
    }
    for (const actor of hostedActors.filter((actor) => !isTopic(actor))) {
      assert.ok(
        countActivations(hostLoad, actor) > 1,
        `the fault has hit the host of actor=${actor}`,
      );
    }
  }
}

for (const adapter of ADAPTERS) {
  describe(`${adapter.name} with healthy nodes`, { concurrency: true }, () => {
    test("creates an actor, and gets its bytes back whole, in parts and as deltas", async (context) => {
      const client = startClient(context, adapter);
      const actor = createName("echo/é🎮");
      assert.equal((await client.call(actor, "echo")).status, "not_found");
      assert.equal((await client.create(actor)).status, "ok");
      assert.equal((await client.create(actor)).status, "already_exists");
      assert.equal((await client.call(actor, "missing")).status, "unknown_method");
      assert.equal((await client.call(actor, "echo", Buffer.alloc(70_000))).status, "too_large");
      client.watch(actor);
      await waitUntil(
        async () => (await client.call(actor, "echo", "x")) && client.listUpdates(actor).length,
      );

      const large = randomBytes(60_000);
      const edited = Buffer.concat([
        large.subarray(100, 30_000),
        randomBytes(20_000),
        large.subarray(50_000),
      ]);
      for (const [index, body] of [
        large,
        edited,
        large.subarray(9),
        Buffer.alloc(0),
        large,
      ].entries()) {
        const { status, body: reply } = await (index % 2
          ? client.call(actor, "echo", body)
          : client.sendInput(actor, "echo", body, { expectsReply: true }));
        assert.ok(status === "ok" && reply.equals(body), `status=${status} at index=${index}`);
        await waitUntil(() => client.listUpdates(actor).at(-1)?.body.equals(body));
      }
    });

    test("gets the refusals of a route and a token, and continues", async (context) => {
      const player = createName(adapter.name);
      const client = startClient(context, adapter, {
        getToken: () => cluster.issueToken(player, { kinds: ["durable"] }),
      });
      const actor = createName("durable/a");
      const outcomes = await Promise.all([
        client.sendInput(actor, "append", "1"),
        client.sendInput(actor, "append", "{"),
        client.sendInput(actor, "missing"),
        client.sendInput("plain/forbidden", "append", "1"),
        client.sendInput(actor, "append", "2"),
      ]);
      assert.deepEqual(
        outcomes.map(({ status }) => status),
        ["ok", "malformed", "unknown_method", "forbidden", "ok"],
      );
      assert.deepEqual(
        listNumbers(parseLog((await client.call(actor, "read")).body), player),
        [1, 2],
      );
      client.watch("plain/forbidden");
      await waitUntil(() =>
        client.events.some(({ type, status }) => type === "ended" && status === "forbidden"),
      );
    });

    test("reaches and creates only the kinds of a service token", async (context) => {
      const token = cluster.issueToken(createName("shop"), { role: "service", kinds: ["plain"] });
      const client = startClient(context, adapter, { getToken: () => token });
      const actor = createName("plain/a");
      const outcomes = [
        await client.create(actor),
        await client.call(actor, "append", "1"),
        await client.create(createName("echo/a")),
        await client.sendInput(createName("durable/a"), "append", "1"),
        await client.call("kinetra.revocations/all", "disconnect", '{"player":"nobody"}'),
      ];
      assert.deepEqual(
        outcomes.map(({ status }) => status),
        ["ok", "ok", "forbidden", "forbidden", "forbidden"],
      );
    });

    test("gets its inbox without a claim, from a stored cursor or after a gap", async (context) => {
      const player = createName(adapter.name);
      const inbox = `inbox/${player}`;
      const sender = startClient(context, adapter);
      const client = startClient(context, adapter, {
        getToken: () => cluster.issueToken(player, { kinds: [] }),
      });
      /** @param {Buffer[]} bodies */
      const sendEvents = async (bodies) => {
        for (const body of bodies) {
          assert.equal((await sender.call(inbox, "send", body)).status, "ok");
        }
      };
      /**
       * @param {string} start
       * @param {Buffer | undefined} lastBody
       */
      const readInbox = async (start, lastBody) => {
        client.events = [];
        client.subscribe(inbox, start);
        await waitUntil(() =>
          client.events.some((event) => event.type === "event" && lastBody?.equals(event.body)),
        );
        client.unsubscribe(inbox);
        return client.listTopicEntries(inbox);
      };
      const bodies = [0, 10, 20_000, 30_000, 30_000, 30_000, 30_000].map((size) =>
        randomBytes(size),
      );

      await sendEvents(bodies.slice(0, 3));
      const entries = await readInbox("oldest", bodies[2]);
      /** @param {typeof entries} list */
      const describeEntries = (list) =>
        list.map((entry) =>
          entry.type === "event"
            ? bodies.findIndex((body) => body.equals(entry.body))
            : entry.isGap,
        );
      assert.deepEqual(describeEntries(entries), [false, 0, 1, 2]);
      const cursor = entries[1]?.cursor ?? "";
      assert.deepEqual(describeEntries(await readInbox(cursor, bodies[2])), [false, 1, 2]);
      await sendEvents(bodies.slice(3));
      assert.deepEqual(describeEntries(await readInbox(cursor, bodies[6])), [true, 4, 5, 6]);

      sender.subscribe(inbox);
      await waitUntil(() => sender.events.some(({ status }) => status === "forbidden"));
    });

    test("sees a friend of 500 on another gateway, until a service bans that", async (context) => {
      const player = createName(adapter.name);
      const presence = `kinetra.presence/${player}`;
      const friend = `${player}.friend-499`;
      const client = startClient(context, adapter, {
        getToken: () => cluster.issueToken(player, { kinds: [] }),
      });
      /** @param {string[]} online */
      const waitForFriends = (online) =>
        waitUntil(
          () => `${client.listUpdates(presence).at(-1)?.body}` === JSON.stringify({ online }),
        );
      /** @param {string[]} kinds */
      const banFriend = (kinds) =>
        fetch(`${healthyUrl}/v1/actors/kinetra.revocations/all/disconnect`, {
          method: "POST",
          headers: {
            authorization: `Bearer ${cluster.issueToken("shop", { role: "service", kinds })}`,
          },
          body: JSON.stringify({ player: friend, ban_seconds: 600 }),
        });
      client.watch(presence);
      await waitForFriends([]);
      const friendClient = startClient(context, adapter, {
        player: friend,
        urls: [cluster.getGatewayUrl(1)],
      });
      await waitForFriends([friend]);

      assert.equal((await banFriend(["*"])).status, 403);
      assert.equal((await banFriend(["kinetra.revocations"])).status, 200);
      await waitForFriends([]);
      for (const banned of [friendClient, startClient(context, adapter, { player: friend })]) {
        assert.equal((await banned.call("plain/a", "read")).status, "forbidden");
      }
    });

    test("stays disconnected if that happened while it had no connection", async (context) => {
      const player = createName(adapter.name);
      const link = await Link.start(context, cluster.getGatewayUrl(1));
      const options = { player, urls: [link.url], discoversGateways: false };
      const client = startClient(context, adapter, options);
      const service = startClient(context, adapter, {
        getToken: () =>
          cluster.issueToken("login", { role: "service", kinds: ["kinetra.revocations"] }),
      });
      await client.waitUntilConnected();
      link.holdsClientBytes = true;
      link.resetClients();
      const body = JSON.stringify({ player });
      assert.equal(
        (await service.call("kinetra.revocations/all", "disconnect", body)).status,
        "ok",
      );
      link.holdsClientBytes = false;

      await waitUntil(() => client.events.some(({ status }) => status === "forbidden"));
      assert.equal(client.countEvents("connected"), 1);
      await startClient(context, adapter, { player }).waitUntilConnected();
    });

    test("keeps its one-way messages in order through a move and a close", async (context) => {
      const player = createName(adapter.name);
      const [client, reader] = [
        startClient(context, adapter, { player }),
        startClient(context, adapter),
      ];
      const actor = await startActor(client, "plain", HEALTHY_NODE, false);
      const numbers = Array.from({ length: 40 }, (_, index) => index + 1);
      const move = client.moveNear(actor);
      for (const number of numbers.slice(0, 20)) {
        await waitUntil(() => client.tell(actor, "append", `${number}`));
      }
      assert.equal(await move, true);
      await waitUntil(() => client.countEvents("connected") === 2);
      assert.equal(await client.moveNear(actor), false);
      numbers.slice(20).forEach((number) => client.tell(actor, "append", `${number}`));
      await client.close();

      const readNumbers = async () =>
        listNumbers(parseLog((await reader.call(actor, "read")).body), player);
      await waitUntil(async () => (await readNumbers()).includes(40));
      assert.deepEqual(await readNumbers(), numbers);
    });

    test("renews its token without a reconnect, and resumes after one has expired", async (context) => {
      const player = createName(adapter.name);
      let tokenCount = 0;
      let lastToken = "";
      let isLoginStale = false;
      const getToken = () => {
        if (!isLoginStale) {
          tokenCount++;
          lastToken = cluster.issueToken(player, {
            exp: Math.ceil(Date.now() / 1000) + SHORT_TOKEN_SECONDS,
          });
        }
        return lastToken;
      };
      const load = await startLoad(context, adapter, { player, getToken });
      await waitUntil(() => tokenCount >= 3);
      assert.equal(load.client.countEvents("disconnected"), 0);

      isLoginStale = true;
      // The first refusal ends the connection, and the second is that of a HELLO.
      await waitUntil(
        () => load.client.events.filter(({ status }) => status === "unauthenticated").length >= 2,
      );
      isLoginStale = false;
      await finishLoads(context, [load]);
    });

    test("continues on a slow link whose connections are reset", async (context) => {
      const link = await Link.start(context, healthyUrl);
      Object.assign(link, { delayMs: 150, bytesPerSecond: 8_000 });
      const load = await startLoad(context, adapter, {
        urls: [link.url],
        discoversGateways: false,
      });
      for (let index = 0; index < 2; index++) {
        link.resetClients();
        await load.waitForProgress();
      }
      await finishLoads(context, [load]);
    });

    test("gets long events on a link of 64 kbit/s", async (context) => {
      const player = createName(adapter.name);
      const inbox = `inbox/${player}`;
      const sender = startClient(context, adapter);
      for (let index = 0; index < 4; index++) {
        assert.equal((await sender.call(inbox, "send", randomBytes(15_000))).status, "ok");
      }
      const link = await Link.start(context, healthyUrl);
      link.bytesPerSecond = 8_000;
      const options = { player, urls: [link.url], discoversGateways: false };
      const client = startClient(context, adapter, options);
      client.subscribe(inbox, "oldest");
      await waitUntil(() => client.countEvents("event") === 4);
    });

    test("applies no input twice or late that a link has held", async (context) => {
      const link = await Link.start(context, healthyUrl);
      const urls = [link.url, cluster.getGatewayUrl(1)];
      const load = await startLoad(context, adapter, { urls, discoversGateways: false });
      const actor = createName("durable/late");
      assert.equal((await load.client.sendInput(actor, "append", "1")).status, "ok");

      link.holdsClientBytes = true;
      const lateInput = load.client.sendInput(actor, "append", "2", { lifetimeMillis: 300 });
      await sleep(500);
      link.holdsClientBytes = false;
      assert.equal((await lateInput).status, "expired");

      // These frames reach the first gateway after the second has handled their repetitions.
      link.holdsClientBytes = true;
      await sleep(500);
      link.resetClients();
      await load.waitForProgress();
      link.holdsClientBytes = false;
      await finishLoads(context, [load]);
      assert.deepEqual(
        listNumbers(parseLog((await load.client.call(actor, "read")).body), load.player),
        [1],
      );
    });

    test("leaves a gateway that no longer gets its bytes", async (context) => {
      const link = await Link.start(context, healthyUrl);
      const urls = [link.url, cluster.getGatewayUrl(1)];
      const client = startClient(context, adapter, { urls, discoversGateways: false });
      await client.waitUntilConnected();
      link.holdsClientBytes = true;
      // It would expire before `gateway.idle_timeout` ends the connection.
      const input = client.sendInput(createName("durable/a"), "append", "1", {
        lifetimeMillis: 45_000,
      });
      assert.equal((await input).status, "ok");
    });

    const [exampleFile, ...exampleArguments] = EXAMPLES[adapter.name] ?? [];
    if (exampleFile) {
      test("has an example that plays the example game", async () => {
        const { stdout } = await promisify(execFile)(
          exampleFile,
          [...exampleArguments, healthyUrl, adapter.name],
          { env: { ...process.env, KINETRA_TOKEN: cluster.issueToken("bot") }, timeout: 60_000 },
        );
        assert.match(stdout, /^score=3$/m);
      });
    }
  });
}

test("clients continue through a frozen gateway and host", (context) =>
  runFault(context, 3, ["freeze"]));
test("clients continue through a draining gateway and host", (context) =>
  runFault(context, 2, ["drain"]));
test("clients continue through a killed gateway and host", (context) =>
  runFault(context, 1, ["kill"]));
test("clients continue through a gateway and host that lose their power", (context) =>
  runFault(context, 3, ["kill", "--silent"]));
