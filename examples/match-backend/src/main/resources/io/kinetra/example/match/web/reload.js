// Lets the page be reloaded after the node that served it has failed.

/** @import { KinetraClient } from "/kinetra/index.js" */

/** Stores the page's files for the service worker. Browsers allow one on HTTPS and on loopback. */
export async function cachePage() {
  if ("serviceWorker" in navigator) {
    const urls = performance.getEntriesByType("resource").map(({ name }) => name);
    const cache = await caches.open("page");
    await cache.addAll([location.pathname, ...new Set(urls)]);
    await navigator.serviceWorker.register("service-worker.js");
  }
}

/**
 * Stores the gateway of the actor's host, which has outlived any earlier host.
 *
 * @param {KinetraClient} client
 * @param {string} actor
 */
export async function storeGateway(client, actor) {
  const owner = await client.lookup(actor);
  const url = owner.outcome === "ok" && /** @type {{gateway?: string}} */ (owner.value).gateway;
  // A page on HTTPS may open no plain WebSocket.
  if (url && (location.protocol === "http:" || /^(https|wss):/i.test(url))) {
    sessionStorage.gateway = url;
  }
}

/** @returns {string[]} */
export function listStoredGateways() {
  return sessionStorage.gateway ? [sessionStorage.gateway] : [];
}
