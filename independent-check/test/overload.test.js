import { OVERLOAD_CHECKS } from "../lib/overload.js";
import { testChecks } from "./support.js";

function createRecord() {
  /** @type {import("../lib/overload.js").Overload} */
  const overload = {
    durationMs: 10_000,
    during: { OK: 35_000, OVERLOADED: 115_000 },
    afterwards: { OK: 10_000 },
  };
  /** @type {import("../lib/record.js").RunRecord} */
  const record = {
    requests: [],
    events: [],
    updates: [],
    statuses: [],
    faults: [{ kind: "overload", nodes: [0], startMs: 0, endMs: 1, overload }],
  };
  return { record, overload };
}

testChecks(OVERLOAD_CHECKS, createRecord, [
  ["overload-answers", "too few answers", (f) => (f.overload.during.OK = 34_999)],
  ["overload-ends", "a lasting refusal", (f) => (f.overload.afterwards.OVERLOADED = 1)],
]);
