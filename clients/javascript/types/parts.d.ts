/** The leading bytes of one channel's next body. */
export declare class Parts {
    #private;
    /** @param {Uint8Array} bytes */
    add(bytes: Uint8Array): void;
    /**
     * Returns the whole body, which shares no memory with the message that `lastBytes` is in.
     *
     * @param {Uint8Array} lastBytes
     */
    takeBody(lastBytes: Uint8Array): Uint8Array<ArrayBuffer>;
    clear(): void;
}
