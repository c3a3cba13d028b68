/** Times the viewer on a finished run. Usage: node measure.js DIRECTORY */

import { launchBrowser, startViewer, waitUntilLoaded } from "./harness.js";

const SEEK_COUNT = 20;
const STEP_COUNT = 400;
const LISTS = [
  "list=cluster",
  "list=node",
  "list=messages&nodes=1",
  "list=messages&nodes=1,700",
  "list=all",
];

/** @param {() => Promise<unknown>} action */
async function measureMillis(action) {
  const startMillis = performance.now();
  await action();
  return performance.now() - startMillis;
}

/**
 * @param {string} label
 * @param {number[]} samples
 */
function printMillis(label, samples) {
  samples.sort((left, right) => left - right);
  const [median, max] = [samples[samples.length >> 1], Math.max(...samples)].map(Math.round);
  console.log(`${label.padEnd(40)} median ${median} ms, max ${max} ms`);
}

const browser = await launchBrowser();
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
const startMillis = performance.now();
const viewer = await startViewer(process.argv[2]);
try {
  await page.goto(viewer.url);
  await waitUntilLoaded(page);
  printMillis("open, from the command's start", [performance.now() - startMillis]);
  const { endNanos, nodeCount } = await (await fetch(`${viewer.url}api/run`)).json();
  for (const list of LISTS) {
    const seeks = [];
    for (let i = 1; i <= SEEK_COUNT; i++) {
      // Multiples of the golden ratio spread the positions over the run; the last is near 36%.
      const time = Math.round(((i * 0.618034) % 1) * endNanos);
      const observer = (i * 137) % nodeCount;
      seeks.push(
        await measureMillis(async () => {
          await page.evaluate(
            (hash) =>
              new Promise((resolve) => {
                addEventListener("hashchange", resolve, { once: true });
                location.hash = hash;
              }).then(() => {}),
            `time=${time}&observer=${observer}&${list}`,
          );
          await page.waitForFunction(() => !document.querySelector('[aria-busy="true"]'));
        }),
      );
    }
    printMillis(`seek, ${list}`, seeks);
    printMillis(`step, ${list}`, await page.evaluate(measureSteps, STEP_COUNT));
  }
} finally {
  await browser.close();
  await viewer.stop();
}

/**
 * Runs in the page: times each step until the next frame after it, at a held key's repeat rate.
 * @param {number} stepCount
 */
async function measureSteps(stepCount) {
  const samples = [];
  const time = /** @type {HTMLInputElement} */ (document.getElementById("time"));
  const describePosition = () => time.value + document.getElementById("event-details")?.textContent;
  for (let i = 0; i < stepCount; i++) {
    const previous = describePosition();
    const stepMillis = performance.now();
    document.getElementById(i < stepCount / 2 ? "step-forward" : "step-back")?.click();
    do {
      await new Promise(requestAnimationFrame);
    } while (describePosition() === previous && document.querySelector('[aria-busy="true"]'));
    samples.push(performance.now() - stepMillis);
    await new Promise((resolve) => setTimeout(resolve, 15));
  }
  return samples;
}
