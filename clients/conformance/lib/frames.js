// A gateway's side of the frames, for scripted gateways. It shares no code with a client.

/** @typedef {{ type: string } & Record<string, any>} Frame A u64 is a bigint, and bytes are a Buffer. */

/** @type {Record<string, [number, string]>} The code and the fields of each type. */
const LAYOUTS = {
  HELLO: [0x01, "version:uint stream:bytes epoch:uint token:text player:text ticket:uint"],
  TOKEN: [0x02, "token:text"],
  PONG: [0x03, "ping_id:uint client_millis:uint"],
  REQUEST: [0x04, "id:uint operation:u8 actor:text method:text body:rest"],
  WATCH: [0x05, "channel:uint actor:text fencing_token:u64 sequence:uint"],
  BEGIN: [0x06, "channel:uint actor:text session:bytes first_unconfirmed:uint first_unsent:uint"],
  INPUT: [
    0x07,
    "channel:uint sequence:uint confirmed_distance:uint flags:u8 expiry_millis:expiry method:text body:rest",
  ],
  CLOSE: [0x08, "channel:uint"],
  LEAVE: [0x09, ""],
  SUBSCRIBE: [0x0a, "channel:uint actor:text start:u8 cursor:bytes"],
  TRACE: [0x0b, "traceparent:text"],
  WELCOME: [
    0x41,
    "caller:text url:text ping_millis:uint max_body_size:uint max_channel_count:uint window_count:uint window_size:uint ticket:uint",
  ],
  GATEWAYS: [0x42, "urls:texts"],
  PING: [0x43, "ping_id:uint"],
  RESULT: [0x44, "id:uint status:u8 fencing_token:u64 body:rest"],
  STATE: [0x45, "channel:uint fencing_token:u64 sequence:uint body:rest"],
  DELTA: [0x46, "channel:uint sequence_step:uint edits:rest"],
  DETACHED: [0x47, "channel:uint"],
  SESSION: [0x48, "channel:uint session:bytes"],
  OUTCOME: [0x49, "channel:uint sequence:uint status:u8 body:rest"],
  CLOSED: [0x4a, "channel:uint status:u8 first_unapplied:uint message:text"],
  PART: [0x4b, "channel:uint bytes:rest"],
  RENEW: [0x4c, ""],
  GOODBYE: [0x4d, "status:u8 action:u8 delay_millis:uint message:text"],
  POSITION: [0x4e, "channel:uint is_gap:u8 cursor:bytes"],
  EVENT: [0x4f, "channel:uint cursor:bytes body:rest"],
  UNCONFIRMED: [0x50, ""],
};
const EXPIRY_FLAG = 2;

export const STATUS = {
  ok: 0,
  ok_without_reply: 1,
  unknown: 2,
  session_ended: 3,
  unavailable: 16,
  not_found: 17,
  overloaded: 19,
  malformed: 22,
  unauthenticated: 24,
  forbidden: 25,
  rate_limited: 27,
  expired: 30,
};

/** @type {Frame} */
export const WELCOME = {
  type: "WELCOME",
  ping_millis: 60_000,
  max_body_size: 1_000,
  max_channel_count: 4,
  window_count: 8,
  window_size: 2_000,
};

/** @param {string} layout */
function listFields(layout) {
  return [...layout.matchAll(/(\w+):(\w+)/g)].map(([, name = "", kind = ""]) => ({ name, kind }));
}

/**
 * @param {string} kind
 * @param {any} value Zero or empty by default.
 * @returns {Buffer}
 */
function encodeField(kind, value) {
  switch (kind) {
    case "u8":
      return Buffer.of(value ?? 0);
    case "uint":
      return value >= 128
        ? Buffer.concat([
            Buffer.of(128 + (value % 128)),
            encodeField(kind, Math.floor(value / 128)),
          ])
        : Buffer.of(value ?? 0);
    case "u64":
      return Buffer.from(BigUint64Array.of(value ?? 0n).buffer);
    case "rest":
      return Buffer.from(value ?? "");
    case "texts":
      return Buffer.concat(value.map((/** @type {string} */ text) => encodeField("text", text)));
    default: {
      const bytes = Buffer.from(value ?? "");
      return Buffer.concat([encodeField("uint", bytes.length), bytes]);
    }
  }
}

/** @param {Frame[]} frames */
export function encodeFrames(frames) {
  return Buffer.concat(
    frames.flatMap((frame) => {
      const [code = 0, layout = ""] = LAYOUTS[frame.type] ?? [];
      const fields = listFields(layout).map(({ name, kind }) => encodeField(kind, frame[name]));
      return [Buffer.of(code), encodeField("bytes", Buffer.concat(fields))];
    }),
  );
}

class FieldReader {
  /** @param {Buffer} bytes */
  constructor(bytes) {
    this.bytes = bytes;
  }

  /** @param {number} size */
  readSlice(size) {
    const slice = this.bytes.subarray(0, size);
    this.bytes = this.bytes.subarray(size);
    return slice;
  }

  /**
   * @param {string} kind
   * @returns {any}
   */
  readField(kind) {
    switch (kind) {
      case "u8":
        return this.readSlice(1).readUInt8();
      case "u64":
        return this.readSlice(8).readBigUInt64LE();
      case "bytes":
        return this.readSlice(this.readField("uint"));
      case "text":
        return String(this.readField("bytes"));
      case "rest":
        return this.readSlice(this.bytes.length);
      default: {
        const byte = this.readField("u8");
        return byte < 128 ? byte : byte - 128 + 128 * this.readField("uint");
      }
    }
  }
}

/** @param {Uint8Array} message */
export function decodeFrames(message) {
  /** @type {Frame[]} */
  const frames = [];
  for (const reader = new FieldReader(Buffer.from(message)); reader.bytes.length > 0;) {
    const code = reader.readField("u8");
    const [type = "", [, layout = ""] = []] =
      Object.entries(LAYOUTS).find(([, [typeCode]]) => typeCode === code) ?? [];
    const fields = new FieldReader(reader.readField("bytes"));
    /** @type {Frame} */
    const frame = { type };
    for (const { name, kind } of listFields(layout)) {
      if (kind !== "expiry" || frame.flags & EXPIRY_FLAG) {
        frame[name] = fields.readField(kind);
      }
    }
    frames.push(frame);
  }
  return frames;
}
