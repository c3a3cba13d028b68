import assert from "node:assert/strict";
import { test } from "node:test";
import { Decimal, parseJson, stringifyJson } from "../src/json.js";

test("keeps the digits that no JavaScript number has, in both directions", () => {
  for (const text of [
    "1234567890123456.78",
    "-0.1000000000000000000001",
    "9007199254740993.0",
    "1E+400",
    "-1.5E-400",
    "1.2345678901234567891E+25",
  ]) {
    const json = `{"text":":${text}","values":[${text}]}`;
    const value = parseJson(json);
    assert.deepEqual(value, { text: `:${text}`, values: [new Decimal(text)] });
    assert.equal(stringifyJson(value), json);
  }
});

test("reads Java's text of a double, and a decimal of that value, as a number", () => {
  for (const text of [
    "0.30000000000000004",
    "1.2345678901234568E20",
    "-1.7976931348623157E308",
    "4.9E-324",
    "19.990000000000000000",
    "0.00000000000000000000",
    "1.0E-7",
  ]) {
    assert.deepEqual(parseJson(`[${text}]`), [Number(text)]);
  }
});

test("never writes a rounded number as an integer, which a long would accept", () => {
  assert.equal(stringifyJson([2 ** 60, 1e18]), "[1.152921504606847e+18,1000000000000000000]");
});

test("refuses a decimal whose text is no JSON number", () => {
  for (const text of ["NaN", "", '1,"admin":true', ".5", "01"]) {
    assert.throws(() => new Decimal(text), RangeError);
  }
});
