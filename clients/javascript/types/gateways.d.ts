/** The gateways that a client tries in turn: the configured ones, and those that they name. */
export declare class GatewayList {
    #private;
    /** @param {string[]} urls */
    constructor(urls: string[]);
    get length(): number;
    get currentUrl(): string;
    selectNext(): void;
    /**
     * Notes that the current gateway has accepted the client.
     *
     * @param {string | undefined} advertisedUrl
     * @param {string[]} otherUrls
     */
    handleHello(advertisedUrl: string | undefined, otherUrls: string[]): void;
    /**
     * Makes `gatewayUrl` the next one. Returns false if it is the current one or cannot be used.
     *
     * @param {string} gatewayUrl
     */
    tryPrefer(gatewayUrl: string): boolean;
}
