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
/** Remembers the current fencing token of the actors that were heard from most recently. */
export declare class Fence {
    #private;
    /** Increases with each change of a token. */
    version: number;
    /**
     * @param {string} actor
     * @param {bigint} fencingToken
     */
    isBelowCurrent(actor: string, fencingToken: bigint): boolean;
    /**
     * Records a token. Returns false if a later activation of the actor has already been seen.
     * A lower token is later if it answers a request that was sent after the higher one was seen, as
     * when a split has healed under the policy `available`: a replaced activation gets no request.
     *
     * @param {string} actor
     * @param {bigint} fencingToken
     * @param {number} [requestVersion] For a reply, `version` at the time of its request.
     */
    tryAccept(actor: string, fencingToken: bigint, requestVersion?: number): boolean;
}
/**
 * Passes one listener the updates that are newer than its last one.
 *
 * @template T
 */
export declare class UpdateFilter<T> {
    #private;
    listener: import("./types.js").WatchListener<T>;
    /** @type {import("./types.js").Update<T> | undefined} The latest update, if it was fenced. */
    fencedUpdate: import("./types.js").Update<T> | undefined;
    isLookupPending: boolean;
    wasAccepted: boolean;
    /** @param {import("./types.js").WatchListener<T>} listener */
    constructor(listener: import("./types.js").WatchListener<T>);
    /**
     * After a detachment the latest update passes again, because it says that the actor is back.
     *
     * @param {import("./types.js").Update<T>} update
     */
    offerUpdate(update: import("./types.js").Update<T>): void;
    /** Starts over, because the actor's owner now has a lower token than an earlier one had. */
    resetOrder(): void;
    detach(): void;
}
