// A worker thread that forwards UDP from each node's advertised ports to its bound ports.
// A message from the parent sets the network's fault, and `undefined` ends it.
import { randomBytes, randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { parentPort, workerData } from "node:worker_threads";

/**
 * @import { Socket } from "node:dgram"
 * @import { Fault } from "./record.js"
 *
 * @typedef {object} NetworkSettings
 * @property {{host: string, bound: number, advertised: number}[]} endpoints of each node
 * @property {number} udpPortCount the consecutive ports of a node, two for each core
 */

const LOSS_RATE = 0.05;
const DUPLICATION_RATE = 0.05;
const MAX_DELAY_MS = 20;
const GARBAGE_RATE = 0.2;
const MAX_GARBAGE_LENGTH = 4_000;

/** @type {NetworkSettings} */
const { endpoints, udpPortCount } = workerData;
/** @type {Pick<Fault, "kind" | "nodes"> | undefined} */
let fault;
parentPort?.on("message", (message) => (fault = message));

/**
 * @param {number} source
 * @param {number} destination
 */
function isDropped(source, destination) {
  const hasSource = fault?.nodes.includes(source);
  const hasDestination = fault?.nodes.includes(destination);
  switch (fault?.kind) {
    case "split":
      return hasSource !== hasDestination;
    case "one-way-split":
      return hasDestination && !hasSource;
    case "broken-link":
      return hasSource && hasDestination;
    case "loss":
      return Math.random() < LOSS_RATE;
    default:
      return false;
  }
}

/**
 * Returns random bytes, or a truncated, corrupted or unchanged copy of `datagram`.
 *
 * @param {Buffer} datagram
 */
function createGarbage(datagram) {
  const index = randomInt(datagram.length);
  const variants = [
    randomBytes(randomInt(MAX_GARBAGE_LENGTH)),
    datagram.subarray(0, index),
    datagram.map((byte, byteIndex) => (byteIndex === index ? byte ^ 1 : byte)),
  ];
  return variants[randomInt(variants.length + 1)] ?? datagram;
}

/**
 * @param {Socket} socket
 * @param {Buffer} datagram
 * @param {number} port the destination's bound port
 */
function forwardDatagram(socket, datagram, port) {
  const sendCopy = () => socket.send(datagram, port, "127.0.0.1");
  if (fault?.kind === "loss") {
    setTimeout(sendCopy, randomInt(MAX_DELAY_MS));
    if (Math.random() < DUPLICATION_RATE) {
      setTimeout(sendCopy, randomInt(MAX_DELAY_MS));
    }
    return;
  }
  sendCopy();
  if (fault?.kind === "garbage" && Math.random() < GARBAGE_RATE) {
    socket.send(createGarbage(datagram), port, "127.0.0.1");
  }
}

for (let portOffset = 0; portOffset < udpPortCount; portOffset++) {
  endpoints.forEach(({ host, bound, advertised }, destination) => {
    const socket = createSocket({ type: "udp4", recvBufferSize: 4 << 20 });
    socket.on("message", (datagram, sender) => {
      const source = endpoints.findIndex(
        (other) => other.bound <= sender.port && sender.port < other.bound + udpPortCount,
      );
      if (!isDropped(source, destination)) {
        forwardDatagram(socket, datagram, bound + portOffset);
      }
    });
    socket.bind(advertised + portOffset, host);
  });
}
