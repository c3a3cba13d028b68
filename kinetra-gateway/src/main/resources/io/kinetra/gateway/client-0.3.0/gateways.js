/** Bounds how many gateways that are no longer named stay in the list. */
const MAX_FORMER_URL_COUNT = 16;

/** Each failed attempt interrupts the client, so it does not prefer that gateway for this long. */
const FAILURE_EXPIRY_MILLIS = 15_000;

/**
 * The gateways that a client tries in turn: the configured ones, those that its gateway names, and
 * last those that were named earlier, which may have returned since.
 */
export class GatewayList {
  #configuredUrls;
  #urls;
  #index = 0;
  /** @type {string | undefined} */
  #preferredUrl;
  /** @type {string | undefined} The URL that the current gateway advertises for itself. */
  #advertisedUrl;
  /** @type {Map<string, number>} When each preferred gateway was tried, until it accepts. */
  #attemptTimesByUrl = new Map();

  /** @param {string[]} urls */
  constructor(urls) {
    if (urls.length === 0) {
      throw new RangeError("options.urls must contain at least one gateway");
    }
    this.#configuredUrls = urls.map(toWebSocketUrl);
    this.#urls = this.#configuredUrls;
  }

  get length() {
    return this.#urls.length;
  }

  get currentUrl() {
    return this.#urls[this.#index] ?? "";
  }

  selectNext() {
    if (this.#preferredUrl === undefined) {
      this.#index = (this.#index + 1) % this.#urls.length;
    } else {
      this.#setUrls([...this.#urls, this.#preferredUrl], this.#preferredUrl);
      this.#attemptTimesByUrl.set(this.#preferredUrl, Date.now());
      this.#preferredUrl = undefined;
    }
  }

  /**
   * Notes that the current gateway has accepted the client.
   *
   * @param {string | undefined} advertisedUrl
   */
  handleHello(advertisedUrl) {
    this.#attemptTimesByUrl.delete(this.currentUrl);
    this.#advertisedUrl = advertisedUrl && toWebSocketUrl(advertisedUrl);
  }

  /**
   * Notes the gateways that the current one names now.
   *
   * @param {string[]} otherUrls
   */
  addNamedUrls(otherUrls) {
    const { currentUrl } = this;
    const namedUrls = otherUrls.map(toWebSocketUrl).filter((url) => this.#isAsSecure(url));
    const urls = [...new Set([...this.#configuredUrls, ...namedUrls, currentUrl])];
    const formerUrls = this.#urls
      .filter((url) => !urls.includes(url) && this.#isAsSecure(url))
      .slice(0, MAX_FORMER_URL_COUNT);
    const index = urls.indexOf(currentUrl);
    this.#setUrls([...urls.slice(index), ...urls.slice(0, index), ...formerUrls], currentUrl);
  }

  /**
   * Makes `gatewayUrl` the next one. Returns false if it is the current one or cannot be used.
   *
   * @param {string} gatewayUrl
   */
  tryPrefer(gatewayUrl) {
    const url = toWebSocketUrl(gatewayUrl);
    const isCurrent = url === this.#advertisedUrl || url === this.currentUrl;
    const attemptAgeMillis = Date.now() - (this.#attemptTimesByUrl.get(url) ?? -Infinity);
    if (isCurrent || attemptAgeMillis < FAILURE_EXPIRY_MILLIS || !this.#isAsSecure(url)) {
      return false;
    }
    this.#preferredUrl = url;
    return true;
  }

  /**
   * A token that travels under TLS must not follow a gateway's advice to plain text.
   *
   * @param {string} url
   */
  #isAsSecure(url) {
    return url.startsWith("wss:") || !this.currentUrl.startsWith("wss:");
  }

  /**
   * @param {string[]} urls
   * @param {string} currentUrl
   */
  #setUrls(urls, currentUrl) {
    this.#urls = [...new Set(urls)];
    this.#index = this.#urls.indexOf(currentUrl);
  }
}

/** @param {string} gatewayUrl */
function toWebSocketUrl(gatewayUrl) {
  const baseUrl = gatewayUrl.trim().replace(/\/?$/, "/");
  if (!/^(http|ws)s?:\/\//i.test(baseUrl) || !URL.canParse(baseUrl)) {
    throw new RangeError(`gateway "${gatewayUrl}" must be a URL such as https://game.example:7402`);
  }
  return new URL("v1/websocket", baseUrl).href.replace(/^http/, "ws");
}
