/**
 * Returns the sum of a node's samples of one metric.
 *
 * @param {string | undefined} gateway
 * @param {string} name
 * @param {string} labelPart which the labels of each counted sample contain
 */
export async function fetchMetricSum(gateway, name, labelPart = "") {
  const text = await (await fetch(`http://${gateway}/metrics`)).text();
  const samples = text.matchAll(new RegExp(`^${name}(?:\\{.*\\})? (\\S+)`, "gm"));
  return [...samples]
    .filter(([line]) => line.includes(labelPart))
    .reduce((sum, [, value]) => sum + Number(value), 0);
}
