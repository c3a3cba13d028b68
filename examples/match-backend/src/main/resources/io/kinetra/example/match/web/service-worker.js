// Serves the page's files from the cache of reload.js when their node cannot be reached.

/** @typedef {Event & {request: Request, respondWith(response: Promise<Response>): void}} FetchEvent */

/** A frozen node accepts connections and never answers. */
const TIMEOUT_MS = 2000;
/** How long after a failure the page's other files come from the cache at once. */
const RETRY_DELAY_MS = 10_000;

let retryTimeMs = 0;

/** @param {Request} request */
async function fetchWithFallback(request) {
  const cached = await caches.match(request, { ignoreSearch: true });
  if (!cached) {
    return fetch(request);
  } else if (Date.now() < retryTimeMs) {
    return cached;
  }
  try {
    return await fetch(request, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  } catch {
    retryTimeMs = Date.now() + RETRY_DELAY_MS;
    return cached;
  }
}

addEventListener("fetch", (event) => {
  const fetchEvent = /** @type {FetchEvent} */ (event);
  fetchEvent.respondWith(fetchWithFallback(fetchEvent.request));
});
