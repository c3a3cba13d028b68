/**
 * The gateways that a client tries in turn: the configured ones, those that its gateway names, and
 * last those that were named earlier, which may have returned since.
 */
export declare class GatewayList {
    #private;
    /** @param {string[]} urls */
    constructor(urls: string[]);
    get length(): number;
    get currentUrl(): string;
    /** @param {number} nowMillis */
    selectNext(nowMillis: number): void;
    /**
     * Notes that the current gateway has accepted the client.
     *
     * @param {string} advertisedUrl Empty if it has none.
     */
    handleWelcome(advertisedUrl: string): void;
    /**
     * Notes the gateways that the current one names now.
     *
     * @param {string[]} otherUrls
     */
    addNamedUrls(otherUrls: string[]): void;
    /**
     * Makes `gatewayUrl` the next one. Returns false if it is the current one or cannot be used.
     *
     * @param {string} gatewayUrl
     * @param {number} nowMillis
     */
    tryPrefer(gatewayUrl: string, nowMillis: number): boolean;
}
