import { MAX_RECEIVED_BODY_SIZE, ProtocolError, Reader } from "./frames.js";

/** A half of an edit's token with this value continues in a uint. */
const EXTENDED_VALUE = 15;

/**
 * Returns the body that `edits` make of `base`. It allocates only once the edits are known to be valid.
 *
 * @param {Uint8Array} base
 * @param {Uint8Array} edits
 * @param {number} [maxSize]
 * @throws {ProtocolError}
 */
export function applyDelta(base, edits, maxSize = MAX_RECEIVED_BODY_SIZE) {
  let size = 0;
  visitSlices(base, edits, (slice) => (size += slice.length));
  if (size > maxSize) {
    throw new ProtocolError(`a delta's result of size=${size} exceeds maxSize=${maxSize}`);
  }
  const result = new Uint8Array(size);
  let offset = 0;
  visitSlices(base, edits, (slice) => {
    result.set(slice, offset);
    offset += slice.length;
  });
  return result;
}

/**
 * @param {Uint8Array} base
 * @param {Uint8Array} edits
 * @param {(slice: Uint8Array) => void} visit Gets the result's consecutive slices.
 */
function visitSlices(base, edits, visit) {
  const reader = new Reader(edits);
  /** @param {number} value */
  const extendValue = (value) => (value === EXTENDED_VALUE ? value + reader.readUint() : value);
  let position = 0;
  while (reader.remainingSize > 0) {
    const copySize = reader.readUint();
    const token = reader.readByte();
    const insertSize = extendValue(token >> 4);
    const zigzag = extendValue(token & 0x0f);
    const shift = zigzag % 2 === 0 ? zigzag / 2 : -(zigzag + 1) / 2;
    const nextPosition = position + copySize + insertSize + shift;
    if (position + copySize > base.length || nextPosition < 0 || nextPosition > base.length) {
      throw new ProtocolError(
        `an edit at position=${position} leaves a base of ${base.length} bytes`,
      );
    }
    visit(base.subarray(position, position + copySize));
    visit(reader.readSlice(insertSize));
    position = nextPosition;
  }
  visit(base.subarray(position));
}
