// The frames of docs/reference/protocol.md.

/** The limit on a body from the gateway, with its parts or after its edits. */
export const MAX_RECEIVED_BODY_SIZE = 64 * 1024 * 1024;
export const NO_BYTES = new Uint8Array(0);

const ENCODER = new TextEncoder();
const STRICT_DECODER = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const MAX_UINT_SIZE = 8;
const MAX_ACTION = 2;
const REPLY_FLAG = 1;
const EXPIRY_FLAG = 2;

/** The gateway's bytes violate the protocol. */
export class ProtocolError extends Error {}

/** Reads fields, and checks each length against the remaining bytes. */
export class Reader {
  #bytes;
  #offset = 0;

  /** @param {Uint8Array} bytes */
  constructor(bytes) {
    this.#bytes = bytes;
  }

  get remainingSize() {
    return this.#bytes.length - this.#offset;
  }

  readByte() {
    const byte = this.#bytes[this.#offset++];
    if (byte === undefined) {
      throw new ProtocolError(`a field exceeds its frame of size=${this.#bytes.length}`);
    }
    return byte;
  }

  readUint() {
    let value = 0;
    for (let index = 0; index < MAX_UINT_SIZE; index++) {
      const byte = this.readByte();
      value += (byte & 0x7f) * 128 ** index;
      if (byte < 0x80) {
        if ((byte > 0 || index === 0) && value <= Number.MAX_SAFE_INTEGER) {
          return value;
        }
        break;
      }
    }
    throw new ProtocolError("a uint must be below 2^53 and in its shortest form");
  }

  readLong() {
    const { buffer, byteOffset } = this.readSlice(8);
    return new DataView(buffer, byteOffset).getBigUint64(0, true);
  }

  /** @param {number} size */
  readSlice(size) {
    if (size > this.remainingSize) {
      throw new ProtocolError(`size=${size} exceeds the remaining ${this.remainingSize} bytes`);
    }
    return this.#bytes.subarray(this.#offset, (this.#offset += size));
  }

  readBytes() {
    return this.readSlice(this.readUint());
  }

  readRest() {
    return this.readSlice(this.remainingSize);
  }

  readText() {
    const bytes = this.readBytes();
    try {
      return STRICT_DECODER.decode(bytes);
    } catch {
      throw new ProtocolError(`a text of size=${bytes.length} is not UTF-8`);
    }
  }
}

/** @typedef {NonNullable<ReturnType<typeof readFields>>} GatewayFrame */

/**
 * Returns the frames of one WebSocket message, without those of unknown types.
 *
 * @param {Uint8Array} message
 * @throws {ProtocolError}
 */
export function decodeFrames(message) {
  const reader = new Reader(message);
  const frames = [];
  while (reader.remainingSize > 0) {
    const frame = readFields(reader.readByte(), new Reader(reader.readBytes()));
    if (frame !== undefined) {
      frames.push(frame);
    }
  }
  return frames;
}

/**
 * @param {number} type
 * @param {Reader} reader
 */
function readFields(type, reader) {
  switch (type) {
    case 0x41:
      return {
        type: /** @type {const} */ ("WELCOME"),
        caller: reader.readText(),
        url: reader.readText(),
        pingMillis: reader.readUint(),
        maxBodySize: reader.readUint(),
        maxChannelCount: reader.readUint(),
        windowCount: reader.readUint(),
        windowSize: reader.readUint(),
        ticket: reader.readUint(),
      };
    case 0x42: {
      const urls = [];
      while (reader.remainingSize > 0) {
        urls.push(reader.readText());
      }
      return { type: /** @type {const} */ ("GATEWAYS"), urls };
    }
    case 0x43:
      return { type: /** @type {const} */ ("PING"), pingId: reader.readUint() };
    case 0x44:
      return {
        type: /** @type {const} */ ("RESULT"),
        id: reader.readUint(),
        status: reader.readByte(),
        fencingToken: reader.readLong(),
        body: reader.readRest(),
      };
    case 0x45:
      return {
        type: /** @type {const} */ ("STATE"),
        channel: reader.readUint(),
        fencingToken: reader.readLong(),
        sequence: reader.readUint(),
        body: reader.readRest(),
      };
    case 0x46:
      return {
        type: /** @type {const} */ ("DELTA"),
        channel: reader.readUint(),
        sequenceStep: reader.readUint(),
        edits: reader.readRest(),
      };
    case 0x47:
      return { type: /** @type {const} */ ("DETACHED"), channel: reader.readUint() };
    case 0x48:
      return {
        type: /** @type {const} */ ("SESSION"),
        channel: reader.readUint(),
        session: reader.readBytes(),
      };
    case 0x49:
      return {
        type: /** @type {const} */ ("OUTCOME"),
        channel: reader.readUint(),
        sequence: reader.readUint(),
        status: reader.readByte(),
        body: reader.readRest(),
      };
    case 0x4a:
      return {
        type: /** @type {const} */ ("CLOSED"),
        channel: reader.readUint(),
        status: reader.readByte(),
        firstUnapplied: reader.readUint(),
        message: reader.readText(),
      };
    case 0x4b:
      return {
        type: /** @type {const} */ ("PART"),
        channel: reader.readUint(),
        bytes: reader.readRest(),
      };
    case 0x4c:
      return { type: /** @type {const} */ ("RENEW") };
    case 0x50:
      return { type: /** @type {const} */ ("UNCONFIRMED") };
    case 0x4d: {
      const status = reader.readByte();
      const action = reader.readByte();
      if (action > MAX_ACTION) {
        throw new ProtocolError(`action=${action} must be <= ${MAX_ACTION}`);
      }
      return {
        type: /** @type {const} */ ("GOODBYE"),
        status,
        action,
        delayMillis: reader.readUint(),
        message: reader.readText(),
      };
    }
    case 0x4e: {
      const channel = reader.readUint();
      const gapFlag = reader.readByte();
      if (gapFlag > 1) {
        throw new ProtocolError(`is_gap=${gapFlag} must be 0 or 1`);
      }
      const cursor = reader.readBytes();
      return { type: /** @type {const} */ ("POSITION"), channel, isGap: gapFlag === 1, cursor };
    }
    case 0x4f:
      return {
        type: /** @type {const} */ ("EVENT"),
        channel: reader.readUint(),
        cursor: reader.readBytes(),
        body: reader.readRest(),
      };
    default:
      return undefined;
  }
}

/** @param {ArrayLike<number>[]} arrays */
export function joinBytes(arrays) {
  const result = new Uint8Array(arrays.reduce((size, array) => size + array.length, 0));
  let offset = 0;
  for (const array of arrays) {
    result.set(array, offset);
    offset += array.length;
  }
  return result;
}

/** @param {number} value */
function encodeUint(value) {
  const bytes = [];
  for (; value >= 0x80; value = Math.floor(value / 0x80)) {
    bytes.push(0x80 | (value % 0x80));
  }
  bytes.push(value);
  return bytes;
}

/** @param {bigint} value */
function encodeLong(value) {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, value, true);
  return bytes;
}

/** @param {Uint8Array} bytes */
function encodeBytes(bytes) {
  return joinBytes([encodeUint(bytes.length), bytes]);
}

/** @param {string} text */
function encodeText(text) {
  return encodeBytes(ENCODER.encode(text));
}

/**
 * @param {number} type
 * @param {ArrayLike<number>[]} fields
 */
function encodeFrame(type, ...fields) {
  const size = fields.reduce((sum, field) => sum + field.length, 0);
  return joinBytes([[type], encodeUint(size), ...fields]);
}

/**
 * @param {{ version: number, stream: Uint8Array, epoch: number, token: string, player: string,
 *   ticket: number }} frame
 */
export function encodeHello({ version, stream, epoch, token, player, ticket }) {
  const fields = [encodeUint(version), encodeBytes(stream), encodeUint(epoch)];
  return encodeFrame(0x01, ...fields, encodeText(token), encodeText(player), encodeUint(ticket));
}

/** @param {{ token: string }} frame */
export function encodeToken({ token }) {
  return encodeFrame(0x02, encodeText(token));
}

/** @param {{ traceparent: string }} frame */
export function encodeTrace({ traceparent }) {
  return encodeFrame(0x0b, encodeText(traceparent));
}

/** @param {{ pingId: number, clientMillis: number }} frame */
export function encodePong({ pingId, clientMillis }) {
  return encodeFrame(0x03, encodeUint(pingId), encodeUint(clientMillis));
}

/** @param {{ id: number, operation: number, actor: string, method: string, body: Uint8Array }} frame */
export function encodeRequest({ id, operation, actor, method, body }) {
  return encodeFrame(
    0x04,
    encodeUint(id),
    [operation],
    encodeText(actor),
    encodeText(method),
    body,
  );
}

/** @param {{ channel: number, actor: string, fencingToken: bigint, sequence: number }} frame */
export function encodeWatch({ channel, actor, fencingToken, sequence }) {
  const position = [encodeLong(fencingToken), encodeUint(sequence)];
  return encodeFrame(0x05, encodeUint(channel), encodeText(actor), ...position);
}

/**
 * @param {{ channel: number, actor: string, session: Uint8Array, firstUnconfirmed: number,
 *   firstUnsent: number }} frame
 */
export function encodeBegin({ channel, actor, session, firstUnconfirmed, firstUnsent }) {
  const position = [encodeBytes(session), encodeUint(firstUnconfirmed), encodeUint(firstUnsent)];
  return encodeFrame(0x06, encodeUint(channel), encodeText(actor), ...position);
}

/**
 * @param {{ channel: number, sequence: number, confirmedDistance: number, expectsReply: boolean,
 *   expiryMillis: number | undefined, method: string, body: Uint8Array }} frame
 */
export function encodeInput(frame) {
  const { channel, sequence, confirmedDistance, expectsReply, expiryMillis, method, body } = frame;
  const flags = (expectsReply ? REPLY_FLAG : 0) | (expiryMillis === undefined ? 0 : EXPIRY_FLAG);
  const expiry = expiryMillis === undefined ? [] : encodeUint(expiryMillis);
  const position = [channel, sequence, confirmedDistance].map(encodeUint);
  return encodeFrame(0x07, ...position, [flags], expiry, encodeText(method), body);
}

/** @param {{ channel: number, actor: string, start: number, cursor: Uint8Array }} frame */
export function encodeSubscribe({ channel, actor, start, cursor }) {
  return encodeFrame(0x0a, encodeUint(channel), encodeText(actor), [start], encodeBytes(cursor));
}

/** @param {{ channel: number }} frame */
export function encodeClose({ channel }) {
  return encodeFrame(0x08, encodeUint(channel));
}

export function encodeLeave() {
  return encodeFrame(0x09);
}
