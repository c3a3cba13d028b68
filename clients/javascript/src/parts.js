import { joinBytes, MAX_RECEIVED_BODY_SIZE, ProtocolError } from "./frames.js";

/** The leading bytes of one channel's next body. */
export class Parts {
  /** @type {Uint8Array[]} */
  #parts = [];
  #size = 0;

  /** @param {Uint8Array} bytes */
  add(bytes) {
    this.#size += bytes.length;
    if (this.#size > MAX_RECEIVED_BODY_SIZE) {
      throw new ProtocolError(`a body exceeds ${MAX_RECEIVED_BODY_SIZE} bytes`);
    }
    if (bytes.length > 0) {
      this.#parts.push(bytes.slice());
    }
  }

  /**
   * Returns the whole body, which shares no memory with the message that `lastBytes` is in.
   *
   * @param {Uint8Array} lastBytes
   */
  takeBody(lastBytes) {
    const body = joinBytes([...this.#parts, lastBytes]);
    this.clear();
    return body;
  }

  clear() {
    this.#parts = [];
    this.#size = 0;
  }
}
