# An old release attaches appended components to another record (F21, open)

**Found by** an independent model-run test of the operator's tools.

## Symptom

After a rollback, players moved, swapped or replaced items in a map. After the next deploy, 35 of 50 actors had lost an item's level or had it on another item.

## Cause

`ValueCopier` finds a record again by its path and map key. An old release sees only known components, so its bytes cannot say whether a record was changed or
replaced: `{a: 3, b: 4}` becomes `{a: 4, b: 3}` both by a swap and by a transfer of 1.

## Options

These were compared on paper; none is built.

| Option | Objection |
|---|---|
| Match records by their known bytes before their location | It mends moves and swaps, but exchanges the components in the transfer above, which is right today |
| Take text and enum components as a record's identity | A renamed record would lose its components |
| Attach components to the decoded objects | Exact for moves and swaps, but not for replacements, and a moved state is decoded by the application |
| Refuse a rewrite in which such a map value changes | Exact, and the one left to try. The actor would fail on changes that work today, and an in-memory state could not be refused at its move |

## Test

`StateRewriterTest.keepsTheComponentsOfRecordsThatSwapTheirKeys` is an expected failure.
