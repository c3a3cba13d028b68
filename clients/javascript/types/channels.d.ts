import type { Start } from "./event-channel.js";
import type { GatewayFrame } from "./frames.js";
import type { Input } from "./input-channel.js";
import type { Limits, Refused, TopicListener, WatchListener } from "./types.js";
/** A client's watches, subscriptions and numbered inputs, which outlive its connections. */
export declare class Channels {
    #private;
    /** @param {() => number} getSuspendedMillis That of the core's environment. */
    constructor(getSuspendedMillis: () => number);
    /**
     * Returns the function that cancels the watch.
     *
     * @param {string} actor
     * @param {Required<WatchListener<Uint8Array>>} listener
     */
    addWatch(actor: string, listener: Required<WatchListener<Uint8Array>>): () => void;
    /**
     * Returns the function that cancels the subscription.
     *
     * @param {string} actor
     * @param {Required<TopicListener<Uint8Array>>} listener
     * @param {Start} start
     */
    addSubscription(actor: string, listener: Required<TopicListener<Uint8Array>>, start: Start): () => void;
    /**
     * @param {string} actor
     * @param {Input} input
     */
    addInput(actor: string, input: Input): void;
    /**
     * Continues every channel on a new connection.
     *
     * @param {(frame: Uint8Array) => void} send
     * @param {Limits} limits
     */
    resume(send: (frame: Uint8Array) => void, limits: Limits): void;
    /** Sends nothing more on this connection, which may still deliver frames. */
    suspend(): void;
    detach(): void;
    /** @param {Extract<GatewayFrame, { channel: number }>} frame */
    handleFrame(frame: Extract<GatewayFrame, {
        channel: number;
    }>): void;
    /**
     * @param {string} actor
     * @param {bigint} fencingToken
     */
    handleReply(actor: string, fencingToken: bigint): void;
    /** @param {number} nowMillis */
    poll(nowMillis: number): void;
    /** @param {Refused} refusal The outcome of each channel, and of the inputs that were never sent. */
    stop(refusal: Refused): void;
}
