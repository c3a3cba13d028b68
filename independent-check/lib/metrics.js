/**
 * Returns the sum of a node's samples of one metric, over all its labels.
 *
 * @param {string | undefined} gateway
 * @param {string} name
 */
export async function fetchMetricSum(gateway, name) {
  const text = await (await fetch(`http://${gateway}/metrics`)).text();
  const samples = text.matchAll(new RegExp(`^${name}(?:\\{.*\\})? (\\S+)`, "gm"));
  return [...samples].reduce((sum, [, value]) => sum + Number(value), 0);
}
