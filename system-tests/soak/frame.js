// Decodes the frames of Board.toFrame: six int32 fields, then two for each slot, little-endian.
const HEADER_SIZE = 24;

export function decodeFrame(value) {
  const bytes = Buffer.from(value.buffer, value.byteOffset, value.length);
  return {
    bytes,
    tick: bytes.readInt32LE(0),
    hash: bytes.readInt32LE(4),
    birth: bytes.readInt32LE(8),
    startTick: bytes.readInt32LE(12),
    bonus: bytes.readInt32LE(16),
    errorCount: bytes.readInt32LE(20),
  };
}

/** Returns the number of the slot's last applied input, and the count of its applied inputs. */
export function getProgress({ bytes }, slot) {
  const offset = HEADER_SIZE + 8 * slot;
  return { last: bytes.readInt32LE(offset), count: bytes.readInt32LE(offset + 4) };
}

/** Covers the hash chain and every slot, but not the fields that differ between activations. */
export function computeDigest({ bytes, hash }) {
  let digest = hash;
  for (let offset = HEADER_SIZE; offset < bytes.length; offset += 4) {
    digest = (Math.imul(digest, 31) + bytes.readInt32LE(offset)) | 0;
  }
  return digest;
}
