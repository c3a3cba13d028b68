# A rollback multiplied the heap of every state

**Found by** an independent model-run test of the fix in [bug-components-by-location.md](bug-components-by-location.md), which caused it.

## Symptom

Three nodes with 600 MiB held 1,200 rooms of 4,000 tiles. The rollback of a release that had appended one component to the outermost record took about five times the heap,
and lost hundreds of rooms.

## Cause

`RecordTracker` kept an entry, a map, a location and two identity-map slots for every record, and retained the decoded value after the actor had replaced it.

## Fix

- It visits only the types that can contain a record with unknown components.
- A record whose type has one possible location cannot be misplaced, so it is found by location and not retained. That covers the outermost record.
- Any other record gets an entry only if it has or contains such components. The rest take one identity-map slot, until a write lacks them.
- A review found the same fault in states of many separately encoded values, with a tracker for each. Small ones now keep their bytes instead, and the first is referenced weakly.
  A collected object cannot be encoded again, so no result depends on the collector.

## Test

`RecordTrackerTest` and `RestoredValuesTest`.

## Cost

A record that is removed in one write and returns in a later one counts as constructed, as in 0.2.0, if it had no unknown components or its type has one location.
`RecordTrackerTest` has an expected failure for each. If records of a collection do have unknown components, each still takes an entry, and stays in memory after its replacement.
