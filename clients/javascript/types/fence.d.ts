/**
 * Lets `JSON.stringify`, which throws on a bigint, write the fencing token as a decimal string.
 *
 * @template {{ fencingToken: bigint }} T
 * @param {T} object
 * @returns {T}
 */
export declare function addJsonForm<T extends {
    fencingToken: bigint;
}>(object: T): T;
/** Remembers the highest fencing token of the actors that were heard from most recently. */
export declare class Fence {
    #private;
    /**
     * Records a token. Returns false if a later activation of the actor has already been seen.
     *
     * @param {string} actor
     * @param {bigint} fencingToken
     */
    tryAccept(actor: string, fencingToken: bigint): boolean;
}
/**
 * Passes one listener the updates that are newer than its last one.
 *
 * @template T
 */
export declare class UpdateFilter<T> {
    #private;
    listener: import("./types.js").WatchListener<T>;
    /** @param {import("./types.js").WatchListener<T>} listener */
    constructor(listener: import("./types.js").WatchListener<T>);
    /**
     * After a detachment the latest update passes again, because it says that the actor is back.
     *
     * @param {import("./types.js").Update<T>} update
     */
    offerUpdate(update: import("./types.js").Update<T>): void;
    detach(): void;
}
