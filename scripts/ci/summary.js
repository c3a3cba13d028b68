// Formats the outcome of a run.
import { readFileSync } from "node:fs";

/** @import { PartResult } from "./runner.js" */

const MAX_LOG_LINE_COUNT = 2000;

/** @param {PartResult} result */
export function formatResult({ name, passed, seconds }) {
  return `${passed ? "ok    " : "FAILED"} ${seconds.toFixed(0).padStart(5)} s  ${name}`;
}

/** @param {PartResult} result */
function formatLog({ name, logFile }) {
  const lines = readFileSync(logFile, "utf8").split("\n").slice(-MAX_LOG_LINE_COUNT);
  return [`\n==> ${name}: the last ${lines.length} lines of ${logFile}`, ...lines].join("\n");
}

/** @param {number[]} numbers */
function sumNumbers(numbers) {
  return numbers.reduce((sum, number) => sum + number, 0);
}

/**
 * Returns the failed parts' logs, every part's wall time, and a closing line that counts the parts.
 * Missing tests count as one failed part.
 *
 * @param {PartResult[]} results
 * @param {{testCount: number, passed: number, failed: number}[]} reports
 * @param {string[]} missingTests
 */
export function summarizeRun(results, reports, missingTests) {
  const failedResults = results.filter(({ passed }) => !passed);
  const passedResults = results.filter(({ passed }) => passed);
  const failedCount = failedResults.length + Math.min(1, missingTests.length);
  const [testCount, passedTestCount, failedTestCount] = /** @type {const} */ ([
    "testCount",
    "passed",
    "failed",
  ]).map((key) => sumNumbers(reports.map((report) => report[key])));
  const lines = [
    ...failedResults.map(formatLog),
    "\n==> Wall times",
    ...[...passedResults.sort((a, b) => b.seconds - a.seconds), ...failedResults].map(formatResult),
    ...missingTests.map((description) => `FAILED ${description}`),
    `\nJava tests: total=${testCount} passed=${passedTestCount} failed=${failedTestCount}`,
    `Wall time: ${process.uptime().toFixed(0)} s`,
    `${passedResults.length} passed, ${failedCount} failed`,
  ];
  return { text: lines.join("\n"), failedCount };
}
