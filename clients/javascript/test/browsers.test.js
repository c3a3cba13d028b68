// Compares the names in the client's source with MDN's tables of the oldest supported browsers.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { test } from "node:test";

/** @import { CompatData, Identifier } from "@mdn/browser-compat-data" */

/** @type {CompatData} */
const compatData = createRequire(import.meta.url)("@mdn/browser-compat-data");
const SOURCE_DIRECTORY = new URL("../src/", import.meta.url);
const OLDEST_VERSIONS = /** @type {const} */ ([
  ["safari", 16],
  ["safari_ios", 16],
  ["chrome", 119],
]);

/** The syntax of ES2022, the type checker's target, that Safari 16 lacks. */
const NEWER_SYNTAX = /\(\?<[=!]|\bstatic\s*\{/g;

/** @param {Identifier} feature */
function isSupported(feature) {
  return OLDEST_VERSIONS.every(([browser, version]) =>
    [feature.__compat?.support[browser] ?? []]
      .flat()
      .some(
        ({ version_added, version_removed, flags, prefix }) =>
          parseFloat(String(version_added).replace("≤", "")) <= version &&
          !(version_removed || flags || prefix),
      ),
  );
}

/**
 * Returns the globals, members and syntax in `source` that a supported browser lacks. Without
 * types, a member counts as supported if any built-in or any interface in `source` supports it.
 *
 * @param {string} source
 */
function findUnsupportedFeatures(source) {
  const code = source.replace(/\/\*[^]*?\*\/|^\s*\/\/.*/gm, "");
  const { builtins = {} } = /** @type {Record<string, Record<string, Identifier>>} */ (
    compatData.javascript
  );
  const globals = { .../** @type {Record<string, Identifier>} */ (compatData.api), ...builtins };
  const unsupported = [...(code.match(NEWER_SYNTAX) ?? [])];
  const interfaces = Object.values(builtins);
  for (const [text, name = "", member] of code.matchAll(/(?<![.#\w])(\w+)(?:\.(\w+))?/g)) {
    const global = globals[name] ?? globals[name.replace(/^./, (first) => first.toUpperCase())];
    const isGlobal = Object.hasOwn(globals, name) || /^(crypto|navigator|performance)$/.test(name);
    if (isGlobal && global !== undefined && !code.includes(`class ${name} `)) {
      interfaces.push(global);
      if (!isSupported(global[`${member}_static`] ?? global[`${member}`] ?? global)) {
        unsupported.push(text);
      }
    }
  }
  for (const [text, member = ""] of code.matchAll(/\.(\w+)\(/g)) {
    const candidates = interfaces.flatMap((owner) => owner[member] ?? []);
    if (candidates.length > 0 && !candidates.some(isSupported)) {
      unsupported.push(text);
    }
  }
  return unsupported;
}

test("uses only what Safari 16 and Chrome 119 have", () => {
  const sources = readdirSync(SOURCE_DIRECTORY).map((name) =>
    readFileSync(new URL(name, SOURCE_DIRECTORY), "utf8"),
  );
  assert.deepEqual(findUnsupportedFeatures(sources.join("\n")), []);
});

test("finds features of later browsers", () => {
  for (const source of [
    "URL.canParse(text)",
    "Promise.withResolvers()",
    "AbortSignal.any([])",
    "new CompressionStream()",
    "first.union(second)",
    "/(?<=a)b/",
  ]) {
    assert.notDeepEqual(findUnsupportedFeatures(source), [], source);
  }
});
