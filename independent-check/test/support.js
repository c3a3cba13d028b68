import assert from "node:assert/strict";
import { test } from "node:test";
import { checkRecord } from "../lib/verdicts.js";

/**
 * @import { Check } from "../lib/history.js"
 * @import { RunRecord } from "../lib/record.js"
 */

/**
 * Tests that `checks` accept the fixture's record, and that each rejects a corrupted one.
 *
 * @template {{record: RunRecord}} Fixture
 * @param {Record<string, Check>} checks
 * @param {() => Fixture} createFixture
 * @param {[string, string, (fixture: Fixture) => unknown][]} corruptions
 */
export function testChecks(checks, createFixture, corruptions) {
  test("accepts the intact record", () => {
    assert.deepEqual(
      checkRecord(createFixture().record, checks).filter(({ verdict }) => verdict !== "held"),
      [],
    );
  });

  test("reports every promise of an empty record as untested", () => {
    const record = { requests: [], events: [], updates: [], faults: [], statuses: [] };
    assert.ok(checkRecord(record, checks).every(({ verdict }) => verdict === "untested"));
  });

  test("has a corruption for every promise", () => {
    assert.deepEqual([...new Set(corruptions.map(([name]) => name))], Object.keys(checks));
  });

  for (const [promiseName, description, corruptRecord] of corruptions) {
    test(`${promiseName} rejects ${description}`, () => {
      const fixture = createFixture();
      corruptRecord(fixture);
      assert.equal(
        checkRecord(fixture.record, checks).find(({ name }) => name === promiseName)?.verdict,
        "VIOLATED",
      );
    });
  }
}
