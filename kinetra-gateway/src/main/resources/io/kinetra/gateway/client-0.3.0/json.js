// JSON in which an integer beyond 2^53 is a bigint. Node 20 gives a reviver no source text, so such
// an integer passes through the built-in functions as a string that begins with a unique marker.

const LONG_NUMBER = /[:,[\s]-?\d{16}/;
const TOKEN = /\\.|"|-?\d[-+.\deE]*/g;
const INTEGER = /^-?\d+$/;

/**
 * Returns a marker that `text` does not contain.
 *
 * @param {string} text
 */
function createMarker(text) {
  let marker = "bigint";
  while (text.includes(marker)) {
    marker += Math.random().toString(36).slice(2);
  }
  return `${marker}:`;
}

/** @param {string} text */
export function parseJson(text) {
  if (!LONG_NUMBER.test(text)) {
    return JSON.parse(text);
  }
  const marker = createMarker(text);
  let isInString = false;
  const markedText = text.replace(TOKEN, (token) => {
    if (token === '"') {
      isInString = !isInString;
    }
    const isUnsafe = !isInString && INTEGER.test(token) && !Number.isSafeInteger(Number(token));
    return isUnsafe ? `"${marker}${token}"` : token;
  });
  return JSON.parse(markedText, (_key, value) =>
    typeof value === "string" && value.startsWith(marker)
      ? BigInt(value.slice(marker.length))
      : value,
  );
}

/** @param {object} message */
export function stringifyJson(message) {
  let hasBigint = false;
  /** @param {string} marker */
  const stringifyWithMarker = (marker) =>
    JSON.stringify(message, (_key, value) => {
      hasBigint ||= typeof value === "bigint";
      return typeof value === "bigint" ? marker + value : value;
    });
  const text = stringifyWithMarker("");
  if (!hasBigint) {
    return text;
  }
  const marker = createMarker(text);
  return stringifyWithMarker(marker).replace(new RegExp(`"${marker}(-?\\d+)"`, "g"), "$1");
}
