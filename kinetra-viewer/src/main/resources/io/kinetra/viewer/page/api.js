/** @import { Responses } from "./types.js" */

/**
 * Fetches one of the server's endpoints.
 * @template {keyof Responses} E
 * @param {E} endpoint
 * @param {Record<string, string | number>} parameters
 * @returns {Promise<Responses[E]>}
 */
export async function fetchJson(endpoint, parameters = {}) {
  const response = await fetch(`api/${endpoint}?${encodeParameters(parameters)}`);
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

/** @param {Record<string, string | number>} parameters */
export function encodeParameters(parameters) {
  return new URLSearchParams(
    Object.entries(parameters).map(([key, value]) => [key, String(value)]),
  );
}
