// The record of one run, and its files. All times are milliseconds of the monotonic clock.
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { readSegments } from "./streams/record.js";

/**
 * @typedef {object} Request
 * @property {number} id increases in the order of sending
 * @property {"call" | "tell" | "create" | "lookup"} operation
 * @property {string} actor
 * @property {number} node the index of the gateway's node
 * @property {string} connection a WebSocket's name, or "http"
 * @property {string} [thread] with several cores, the gateway thread that passed it to its core
 * @property {number} sentMs
 * @property {number} [endedMs]
 * @property {string} [outcome] ok, refused, unknown, or disconnected if no answer arrived
 * @property {string} [reason]
 * @property {string} [message] which explains a failure
 * @property {string} [expectedReason] for which a bad request must be refused
 * @property {string} [token]
 * @property {{id?: number, count?: number, isSaved?: boolean}} [value]
 *
 * @typedef {object} ActorEvent
 * @property {number} timeMs
 * @property {number} node
 * @property {number} [core]
 * @property {string} actor
 * @property {string} token
 * @property {string} type start, restore, handle, suspend, resume or stop
 * @property {number} count
 * @property {string} detail the message id, or the reason of a start or stop
 *
 * @typedef {object} Update
 * @property {string} connection
 * @property {string} actor
 * @property {string} token
 * @property {number} sequence
 * @property {boolean} [followsDetach] the library's first update after `onDetached`
 * @property {{id: number, count: number}} value
 *
 * @typedef {object} Fault
 * @property {"kill" | "short-pause" | "long-pause" | "split" | "one-way-split" | "drain"
 *   | "majority-loss" | "loss" | "broken-link" | "garbage" | "key-rotation" | "harmful-actor"
 *   | "store-stall" | "store-crash" | "overload"} kind
 * @property {number[]} nodes
 * @property {number} startMs
 * @property {number} endMs when the nodes were resumed, reconnected or started again
 * @property {string} [actor] the harmful actor, which every gateway calls meanwhile
 * @property {number} [liveMs] when a majority that recovers by itself ran again
 * @property {number} [readyMs] when all nodes were ready again
 * @property {number} [agreedMs] when they also had one view, if the schedule waits for that
 * @property {number | null} [exitStatus] of a drained process
 * @property {import("./overload.js").Overload} [overload]
 * @property {number} [forwardedCount] the frames that a router forwarded in the second before
 *
 * @typedef {object} Status one answer to `GET /v1/admin/status`
 * @property {number} round shared by the queries that were sent together
 * @property {number} node
 * @property {number} sentMs
 * @property {number} endedMs
 * @property {number} pid
 * @property {number} generation 0 until the process has joined
 * @property {number} viewNumber
 * @property {number} unauthenticatedCount
 * @property {{node: number, generation: number, refutation: number, status: string}[]} members
 *
 * @typedef {Map<number, {node: number, core: number}>} CoreIndex by the advertised port
 *
 * @typedef {{requests: Request[], updates: Update[], faults: Fault[], statuses: Status[], policy?: "available", hasStreams?: boolean, coreCount?: number, endMs?: number, replay?: import("./replay.js").Replay, delivery?: import("./delivery/checks.js").DeliveryRecord}} ClientRecord
 * @typedef {ClientRecord & {events: ActorEvent[], streamDrops?: ActorEvent[], failedMoves?: {actor?: string, token?: string}[], nodeCount?: number, segments?: import("./streams/record.js").Segment[]}} RunRecord
 */

const FORMAT_VERSION = 2;
const FAILED_MOVE_PATTERN =
  /Actor "(.*)" with fencing token (\d+) did not move intact: its target failed/g;

export function getNowMs() {
  return Number(process.hrtime.bigint()) / 1e6;
}

/**
 * @param {string} directory
 * @param {ClientRecord} record
 * @param {string[]} addresses the advertised address of each node
 */
export function writeRecord(directory, record, addresses) {
  const text = JSON.stringify({ version: FORMAT_VERSION, addresses, ...record });
  writeFileSync(join(directory, "clients.json"), text);
}

/**
 * @param {string} directory
 * @returns {RunRecord}
 */
export function readRecord(directory) {
  const { version, addresses, ...record } = JSON.parse(
    readFileSync(join(directory, "clients.json"), "utf8"),
  );
  if (version !== 1 && version !== FORMAT_VERSION) {
    throw new Error(`clients.json has version=${version}; expected 1 to ${FORMAT_VERSION}`);
  }
  const cores = indexCores(addresses, record.coreCount ?? 1);
  const threadsById = new Map(
    readEvents(directory, "gateway-threads", cores).map(({ count, detail }) => [count, detail]),
  );
  for (const request of record.requests) {
    request.thread = threadsById.get(request.id);
  }
  return {
    statuses: [],
    ...record,
    events: readEvents(directory, "actors", cores),
    delivery: record.delivery && {
      ...record.delivery,
      events: readEvents(directory, "couriers", cores),
    },
    streamDrops: readEvents(directory, "stream-drops", cores),
    failedMoves: readFailedMoves(directory),
    nodeCount: addresses.length,
    segments: [...readSegments(directory, cores)],
  };
}

/**
 * @param {string[]} addresses the advertised address of each node's first core
 * @param {number} coreCount
 * @returns {CoreIndex}
 */
function indexCores(addresses, coreCount) {
  const cores = new Map();
  for (const [node, address] of addresses.entries()) {
    for (let core = 0; core < coreCount; core++) {
      cores.set(Number(address.split(":").at(-1)) + 2 * core, { node, core });
    }
  }
  return cores;
}

/**
 * Returns the activations whose source has logged that the target of their move failed.
 *
 * @param {string} directory
 */
function readFailedMoves(directory) {
  return readdirSync(directory)
    .filter((name) => /^node-\d+\.log$/.test(name))
    .flatMap((name) => [
      ...readFileSync(join(directory, name), "utf8").matchAll(FAILED_MOVE_PATTERN),
    ])
    .map(([, actor, token]) => ({ actor, token }));
}

/**
 * Reads the files of one `ActorLog`.
 *
 * @param {string} directory
 * @param {string} prefix
 * @param {CoreIndex} cores
 */
function readEvents(directory, prefix, cores) {
  return readdirSync(directory)
    .filter((name) => name.startsWith(prefix) && name.endsWith(".tsv"))
    .flatMap((name) => readFileSync(join(directory, name), "utf8").split("\n").slice(0, -1))
    .map((line) => {
      const [nanos, address, actor, token, type, count, detail] = line.split("\t");
      const { node = -1, core } = cores.get(Number(address?.split(":").at(-1))) ?? {};
      return {
        timeMs: Number(nanos) / 1e6,
        node,
        core,
        actor,
        token,
        type,
        count: Number(count),
        detail,
      };
    });
}
