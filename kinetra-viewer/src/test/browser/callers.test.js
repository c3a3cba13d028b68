import assert from "node:assert/strict";
import { test } from "node:test";
import { directory, open, page, resolvePath, useTrace, waitForText } from "./fixture.js";
import { runKinetra } from "./harness.js";

const NAME = "session-0";
const GROUP_LINE =
  /caller\s+(\d+) (request|one-way message)s? (answered|sent|unknown|refused)(?: \((\w+)\))?/g;

useTrace({ width: 1366, height: 650 }, () =>
  runKinetra("run", resolvePath("large.yaml"), "--threads", "2", "--output", directory),
);

/** @param {[key: string, count: number][]} entries */
function sumByKey(entries) {
  const sums = new Map();
  entries.forEach(([key, count]) => sums.set(key, (sums.get(key) ?? 0) + count));
  return sums;
}

test("gives the same totals of each outcome as the export, on 300 nodes", async () => {
  const [exported, explanation] = await Promise.all([
    runKinetra("trace", "export", directory, "--types", "request,tell"),
    runKinetra("trace", "explain", directory, "--actor", NAME),
    open(`actor=${NAME}`),
  ]);
  const calls = exported
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line))
    .filter(({ name }) => name === NAME);
  const expected = sumByKey(
    calls.map(({ type, result, reason }) => [`${type} ${result} ${reason}`, 1]),
  );
  /** @type {(type: string, results: string[]) => string} */
  const formatTotals = (type, results) => {
    const selected = calls.filter((call) => call.type === type);
    const counts = sumByKey(selected.map(({ result }) => [result, 1]));
    const noun = type === "tell" ? "one-way messages" : "requests";
    return `${selected.length} ${noun} (${results
      .filter((result) => counts.has(result))
      .map((result) => `${counts.get(result)} ${result}`)
      .join(", ")})`;
  };
  const title = `Callers of ${NAME}: ${formatTotals("request", ["ok", "refused", "unknown"])} and ${formatTotals("tell", ["refused", "sent"])}`;
  assert.match(title, /ok, .*unknown\) and .*sent/, "the run must have calls that fail");

  await waitForText("#chains h3", "Callers of");
  for (const text of [explanation, await page.innerText("#chains")]) {
    assert.ok(text.includes(title), `expected "${title}" in ${text}`);
    const actual = sumByKey(
      [...text.matchAll(GROUP_LINE)].map(([, count, noun, result, reason]) => [
        `${noun === "request" ? "request" : "tell"} ${result.replace("answered", "ok")} ${reason}`,
        Number(count),
      ]),
    );
    assert.deepEqual(actual, expected);
  }
});
