// JSON without rounding: an integer beyond 2^53 is a bigint, and any other value that no JavaScript
// number has is a Decimal. Node 20 gives a reviver no source text, so both pass through the built-in
// functions as strings that begin with a unique marker.

/** Finds every number that may be inexact: it has over 15 digits, or a three-digit exponent. */
const LONG_NUMBER = /(?:^|[:,[\s])(-?(?:[\d.]{16}[-+.\deE]*|\d[\d.]*[eE][-+]?\d{3,}))/g;
const TOKEN = /\\.|"|-?\d[-+.\deE]*/g;
const INTEGER = /^-?\d+$/;
const NUMBER = /^-?(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([-+]?\d+))?$/;

/** A JSON number that keeps all its digits, such as a `BigDecimal` of the server. */
export class Decimal {
  /** @param {string} text A JSON number, such as `"1234567890123456.78"`. */
  constructor(text) {
    if (typeof text !== "string" || !NUMBER.test(text)) {
      throw new RangeError(`text=${text} must be a string with a JSON number`);
    }
    /** @readonly */
    this.text = text;
    Object.freeze(this);
  }

  toString() {
    return this.text;
  }

  toJSON() {
    return this.text;
  }
}

/**
 * Returns the same text for all spellings of a magnitude.
 *
 * @param {string} token
 */
function normalizeNumber(token) {
  const [, integer = "", fraction = "", exponent = "0"] = NUMBER.exec(token) ?? [];
  const digits = (integer + fraction).replace(/^0+/, "");
  const magnitude = Number(exponent) + digits.length - fraction.length;
  return digits === "" ? "0" : `${digits.replace(/0+$/, "")}e${magnitude}`;
}

/**
 * Returns whether `token` is a safe integer, or the text of the nearest JavaScript number.
 *
 * @param {string} token
 */
function isExactAsNumber(token) {
  const value = Number(token);
  if (INTEGER.test(token)) {
    return Number.isSafeInteger(value);
  }
  const text = String(value);
  // Java writes at least two digits, and so 4.9E-324 for Number.MIN_VALUE.
  return (
    text === token ||
    normalizeNumber(text) === normalizeNumber(token) ||
    value.toExponential(1) === token.toLowerCase()
  );
}

/**
 * Returns a marker that `text` does not contain.
 *
 * @param {string} text
 */
function createMarker(text) {
  let marker = "number";
  while (text.includes(marker)) {
    marker += Math.random().toString(36).slice(2);
  }
  return `${marker}:`;
}

/** @param {string} text */
function mayHaveInexactNumber(text) {
  for (const [, token = ""] of text.matchAll(LONG_NUMBER)) {
    if (!NUMBER.test(token) || !isExactAsNumber(token)) {
      return true;
    }
  }
  return false;
}

/** @param {string} text */
export function parseJson(text) {
  if (!mayHaveInexactNumber(text)) {
    return JSON.parse(text);
  }
  const marker = createMarker(text);
  let isInString = false;
  const markedText = text.replace(TOKEN, (token) => {
    if (token === '"') {
      isInString = !isInString;
      return token;
    }
    return isInString || isExactAsNumber(token) ? token : `"${marker}${token}"`;
  });
  return JSON.parse(markedText, (_key, value) => {
    if (typeof value !== "string" || !value.startsWith(marker)) {
      return value;
    }
    const token = value.slice(marker.length);
    return INTEGER.test(token) ? BigInt(token) : new Decimal(token);
  });
}

/**
 * Returns whether the text of `value` ends with zeros in place of its digits.
 *
 * @param {number} value
 */
function isPrintedAsOtherInteger(value) {
  return Math.abs(value) > Number.MAX_SAFE_INTEGER && String(value) !== String(BigInt(value));
}

/**
 * @param {unknown} message
 * @throws {RangeError} If `message` has NaN or an infinity, which `JSON.stringify` writes as null.
 */
export function stringifyJson(message) {
  let needsMarker = false;
  /** @param {string} marker */
  const stringifyWithMarker = (marker) =>
    JSON.stringify(message, function (key, value) {
      if (typeof value === "number" && !Number.isFinite(value)) {
        throw new RangeError(`${key}=${value} is not a JSON number`);
      }
      if (typeof value === "bigint" || this[key] instanceof Decimal) {
        needsMarker = true;
        return marker + value;
      }
      if (typeof value === "number" && isPrintedAsOtherInteger(value)) {
        needsMarker = true;
        return marker + value.toExponential(); // A double accepts this form, and a long refuses it.
      }
      return value;
    });
  const text = stringifyWithMarker("");
  if (!needsMarker) {
    return text;
  }
  const marker = createMarker(text);
  return stringifyWithMarker(marker).replace(new RegExp(`"${marker}([^"]+)"`, "g"), "$1");
}
