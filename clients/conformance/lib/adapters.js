// The clients under test. `build` has put each adapter into `target`.
import { fileURLToPath } from "node:url";

/** @param {string} path */
export const resolvePath = (path) => fileURLToPath(new URL(`../${path}`, import.meta.url));

const CSHARP_ADAPTER = resolvePath("target/csharp/Adapter.dll");

/** @type {Record<string, string[]>} The command of each adapter. */
const COMMANDS = {
  javascript: [process.execPath, resolvePath("lib/javascript-adapter.js")],
  csharp: [resolvePath("../../scripts/dotnet"), CSHARP_ADAPTER],
  "csharp-on-mono": ["mono", CSHARP_ADAPTER],
};

/** @typedef {{ name: string, command: string[] }} Adapter */

/** @type {Adapter[]} */
export const ADAPTERS = (process.env.CLIENTS ?? "javascript,csharp").split(",").map((name) => {
  const command = COMMANDS[name];
  if (command === undefined) {
    throw new RangeError(`CLIENTS has name=${name}; accepted: ${Object.keys(COMMANDS)}`);
  }
  return { name, command };
});
