import { Parts } from "./parts.js";
import type { GatewayFrame } from "./frames.js";
import type { TopicListener } from "./types.js";
export type Start = {
    cursor: string;
    fromOldest: boolean;
};
/** One subscription, and the cursor that it hands to the next gateway. */
export declare class EventChannel {
    #private;
    channel: number;
    actor: string;
    listener: Required<TopicListener<Uint8Array<ArrayBufferLike>>>;
    parts: Parts;
    /**
     * @param {number} channel
     * @param {string} actor
     * @param {Required<TopicListener<Uint8Array>>} listener
     * @param {Start} start
     */
    constructor(channel: number, actor: string, listener: Required<TopicListener<Uint8Array>>, start: Start);
    encodeOpen(): Uint8Array<ArrayBuffer>;
    /** @param {GatewayFrame} frame */
    handleFrame(frame: GatewayFrame): void;
    detach(): void;
}
