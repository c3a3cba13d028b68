import { showProblem } from "./dom.js";

/** @import { Responses } from "./types.js" */

const FIRST_RETRY_MILLIS = 200;
const MAX_RETRY_MILLIS = 3000;

/**
 * Fetches one of the server's endpoints, and tries again until the server answers or refuses.
 * @template {keyof Responses} E
 * @param {E} endpoint
 * @param {Record<string, string | number>} parameters
 * @returns {Promise<Responses[E]>}
 */
export async function fetchJson(endpoint, parameters = {}) {
  for (let delay = FIRST_RETRY_MILLIS; ; delay = Math.min(2 * delay, MAX_RETRY_MILLIS)) {
    const { status, text } = await fetch(`api/${endpoint}?${encodeParameters(parameters)}`)
      .then(async (response) => ({ status: response.status, text: await response.text() }))
      .catch((error) => ({ status: 503, text: String(error) }));
    if (status < 500) {
      showProblem(`api/${endpoint}`, status === 200 ? "" : text);
      if (status !== 200) {
        throw new Error(text);
      }
      return JSON.parse(text);
    }
    showProblem(`api/${endpoint}`, `Loading api/${endpoint} failed (${text}); trying again.`);
    await new Promise((resolve) => setTimeout(resolve, delay));
  }
}

/** @param {Record<string, string | number>} parameters */
export function encodeParameters(parameters) {
  return new URLSearchParams(
    Object.entries(parameters).map(([key, value]) => [key, String(value)]),
  );
}
