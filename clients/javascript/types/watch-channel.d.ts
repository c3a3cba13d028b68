import { Parts } from "./parts.js";
import type { GatewayFrame } from "./frames.js";
import type { WatchListener } from "./types.js";
/** @import { GatewayFrame } from "./frames.js" */
/** @import { Update, WatchListener } from "./types.js" */
/** One watch: the base of its deltas, and the position that it hands to the next gateway. */
export declare class WatchChannel {
    #private;
    channel: number;
    actor: string;
    listener: Required<WatchListener<Uint8Array<ArrayBufferLike>>>;
    parts: Parts;
    /**
     * @param {number} channel
     * @param {string} actor
     * @param {Required<WatchListener<Uint8Array>>} listener
     */
    constructor(channel: number, actor: string, listener: Required<WatchListener<Uint8Array>>);
    encodeOpen(): Uint8Array<ArrayBuffer>;
    /**
     * Keeps the next gateway from sending updates of an activation before the one that has replied.
     *
     * @param {bigint} fencingToken
     */
    handleReply(fencingToken: bigint): void;
    /** @param {GatewayFrame} frame */
    handleFrame(frame: GatewayFrame): void;
    detach(): void;
}
