# An old release attaches appended components to another record (F21, partly fixed)

**Found by** an independent model-run test of the operator's tools.

## Symptom

After a rollback, players moved, swapped or replaced items in a map. After the next deploy, 35 of 50 actors had lost an item's level or had it on another item.

## Cause

`ValueCopier` finds a record again by its path and map key. An old release sees only known components, so its bytes cannot say whether a record was changed or
replaced: `{a: 3, b: 4}` becomes `{a: 4, b: 3}` both by a swap and by a transfer of 1.

## Options

These were compared on paper.

| Option | Objection |
|---|---|
| Match records by their known bytes before their location | It mends moves and swaps, but exchanges the components in the transfer above, which is right today |
| Take text and enum components as a record's identity | A renamed record would lose its components |
| Attach components to the decoded objects | Exact for moves and swaps, but not for replacements, and a moved state is decoded by the application |
| Refuse a rewrite in which such a map value changes | Exact. The actor would fail on changes that work today, and an in-memory state could not be refused at its move |

## Fix

`RecordMatcher` combines them. A record's identifier is its first text, UUID or actor reference, or else its first enum, or else that of an enclosing record.

| A record of the rewrite | In a save | In a move |
|---|---|---|
| Has the location and identifier of an earlier one | Gets its components | The same |
| Has an identifier, and equals an earlier one that left its location | Gets its components | The same |
| Is a changed list element with the same text identifier | Refused, as before | Gets its components |
| Has another identifier at the same location | Refused | Is new if it is a map value with another text; otherwise gets the components |
| Has no identifier, and seems moved or swapped | Refused | Goes by its location |

## What no fix can do

`new Item("spoon")` for a sword is the same call whether it renames or replaces the item, and the new release would keep the level only in the first case.
The old release's code does not contain that decision. A save can refuse, but a move must choose, and is wrong for one of the two. A replacement with an
equal identifier, or with only a numeric one, looks like a change in both.

## Test

`RecordIdentityTest`, and `StateRewriterTest.refusesARewriteThatMayBeASwapOrATransfer`. The latter replaces an expected failure that took the ambiguous
bytes above for a swap. A renamed item in a move is an expected failure. The original reproduction needs a changed copy, since its durable replacement is now refused.

## Cost

After a rollback, an actor fails on an ambiguous save, which includes a real rename. A renamed map value in a moved state now loses its appended components,
which 0.2.0 kept. A state with such components is read twice at each rewrite.
