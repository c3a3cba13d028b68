// Lets the suite command the JavaScript client; README.md specifies the lines.
import { createInterface } from "node:readline";
import { WebSocket } from "ws";
import { KinetraClient } from "../../javascript/src/index.js";

/** @import { Outcome } from "../../javascript/src/index.js" */

const [urls = "", discoversGateways, requestTimeoutMillis] = process.argv.slice(2);
const format = "bytes";
/** @type {Map<string, { cancel(): void }>} */
const handlesByActor = new Map();
/** @type {(token: string) => void} */
let handleToken = () => {};

/** @param {unknown[]} words */
const print = (...words) => console.log(words.join(" "));

const client = new KinetraClient({
  urls: urls.split(","),
  discoversGateways: discoversGateways === "true",
  requestTimeoutMillis: Number(requestTimeoutMillis),
  WebSocket,
  token: () =>
    new Promise((resolve, reject) => {
      handleToken = (token) => (token === "-" ? reject(new Error("no token")) : resolve(token));
      print("token");
    }),
  onConnectionChange: (isConnected) => print(isConnected ? "connected" : "disconnected"),
  onRefused: ({ reason }) => print("refused", reason),
});

/** @param {unknown} value */
function formatBody(value = "") {
  const isRaw = value instanceof Uint8Array || typeof value === "string";
  return Buffer.from(isRaw ? value : JSON.stringify(value)).toString("base64");
}

/** @param {string[]} words */
function runCommand([command, subject = "", actor = "", method = "", text = "", ...options]) {
  const body = Buffer.from(text, "base64");
  /** @param {Outcome<unknown>} outcome */
  const report = (outcome) =>
    outcome.outcome === "ok"
      ? print("outcome", subject, "ok", outcome.fencingToken, formatBody(outcome.value))
      : print(
          "outcome",
          subject,
          Object(outcome).reason ?? "unknown",
          0,
          formatBody(outcome.message),
        );
  switch (command) {
    case "token":
      return handleToken(subject);
    case "call":
      return client.call(actor, method, body, { format }).then(report);
    case "tell":
      return print("answer", subject, client.tell(actor, method, body));
    case "input": {
      const lifetimeMillis = options[0] === "-" ? undefined : Number(options[0]);
      const expectsReply = options[1] === "true";
      return client
        .sendInput(actor, method, body, { lifetimeMillis, expectsReply, format })
        .then(report);
    }
    case "create":
    case "lookup":
      return client[command](actor).then(report);
    case "move":
      return client.moveNear(actor).then((hasBegun) => print("answer", subject, hasBegun));
    case "watch":
      return handlesByActor.set(subject, watchActor(subject));
    case "subscribe":
      return handlesByActor.set(subject, subscribeToTopic(subject, actor));
    case "cancel":
    case "unsubscribe":
      return handlesByActor.get(subject)?.cancel();
    default:
      throw new RangeError(`command=${command} is unknown`);
  }
}

/** @param {string} actor */
function watchActor(actor) {
  return client.watch(
    actor,
    {
      onUpdate: ({ fencingToken, sequence, value }) =>
        print("update", actor, fencingToken, sequence, formatBody(value)),
      onDetached: () => print("detached", actor),
      onRefused: ({ reason }) => print("ended", actor, reason),
    },
    { format },
  );
}

/**
 * @param {string} topic
 * @param {string} start
 */
function subscribeToTopic(topic, start) {
  return client.subscribe(
    topic,
    {
      onEvent: ({ cursor, value }) => print("event", topic, cursor, formatBody(value)),
      onPosition: ({ cursor, isGap }) => print("position", topic, cursor, isGap),
      onRefused: ({ reason }) => print("ended", topic, reason),
    },
    { format, fromOldest: start === "oldest", cursor: /next|oldest/.test(start) ? "" : start },
  );
}

createInterface({ input: process.stdin })
  .on("line", (line) => runCommand(line.split(" ")))
  .on("close", () => client.close());
