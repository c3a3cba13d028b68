/**
 * Returns the body that `edits` make of `base`. It allocates only once the edits are known to be valid.
 *
 * @param {Uint8Array} base
 * @param {Uint8Array} edits
 * @param {number} [maxSize]
 * @throws {ProtocolError}
 */
export declare function applyDelta(base: Uint8Array, edits: Uint8Array, maxSize?: number): Uint8Array<ArrayBuffer>;
