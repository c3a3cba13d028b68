// Serves the page's files from the cache of reload.js when their node cannot be reached.

/** @typedef {Event & {request: Request, respondWith(response: Promise<Response>): void}} FetchEvent */

/** @param {Request} request */
async function fetchWithFallback(request) {
  try {
    return await fetch(request);
  } catch {
    return (await caches.match(request, { ignoreSearch: true })) ?? Response.error();
  }
}

addEventListener("fetch", (event) => {
  const fetchEvent = /** @type {FetchEvent} */ (event);
  fetchEvent.respondWith(fetchWithFallback(fetchEvent.request));
});
