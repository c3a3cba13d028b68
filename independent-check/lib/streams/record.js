// Reads the files of `SegmentLog`, in which the nodes record the streams that their actors handle.
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";

/**
 * @import { CoreIndex } from "../record.js"
 *
 * @typedef {{sequence: number, sentMs: number, handledMs: number}} Item
 *
 * @typedef {object} Segment consecutive messages of one sender that one activation has handled
 * @property {string} stream names the sender and the sink
 * @property {number} senderNode
 * @property {boolean} learnsOfRefusals whether the sender numbers only accepted messages
 * @property {number} hostNode
 * @property {string} token
 * @property {string} firstToken equal for activations that only planned moves separate
 * @property {Item} first
 * @property {Item} last
 */

const FIELD_COUNT = 12;

/**
 * @param {string} directory
 * @param {CoreIndex} cores
 * @returns {Generator<Segment>}
 */
export function* readSegments(directory, cores) {
  for (const name of readdirSync(directory).filter((file) => /^streams-\d+\.v1$/.test(file))) {
    const { buffer, byteOffset, length } = readFileSync(join(directory, name));
    const fields = new BigInt64Array(buffer, byteOffset, length / BigInt64Array.BYTES_PER_ELEMENT);
    for (let offset = 0; offset + FIELD_COUNT <= fields.length; offset += FIELD_COUNT) {
      // A process that was killed in the middle of a segment has not written its last field.
      if (fields[offset + FIELD_COUNT - 1] !== 0n) {
        yield decodeSegment(fields.subarray(offset, offset + FIELD_COUNT), cores);
      }
    }
  }
}

/**
 * @param {BigInt64Array} fields
 * @param {CoreIndex} cores
 * @returns {Segment}
 */
function decodeSegment(fields, cores) {
  const [senderId, senderPort, sinkIndex, firstToken, token, hostPort] = fields;
  const findNode = (/** @type {bigint | undefined} */ port) => cores.get(Number(port))?.node ?? -1;
  const decodeItem = (/** @type {number} */ offset) => ({
    sequence: Number(fields[offset]),
    sentMs: Number(fields[offset + 1]) / 1e6,
    handledMs: Number(fields[offset + 2]) / 1e6,
  });
  return {
    stream: `${senderId} sink/${sinkIndex}`,
    senderNode: findNode(senderPort),
    learnsOfRefusals: (senderId ?? 0n) >= 0n,
    hostNode: findNode(hostPort),
    token: `${token}`,
    firstToken: `${firstToken}`,
    first: decodeItem(6),
    last: decodeItem(9),
  };
}
