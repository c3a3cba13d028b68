# An old release attaches appended components to another record (F21, open)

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

## Tried and undone

74bff73e took a record's first text or enum as its identifier. It followed unchanged records to other keys, refused a save in which an identifier changed in
place, and took such a map value for a new one in a move. A copy of the reproduction that accepts a refusal passed, with 0 of 50 actors wrong.

An independent model-run test of that fix showed it to be worse than the bug for the commoner shape, a map by player id whose values change. Two seats that
exchanged PLAYING and WAITING counted as swapped, a new player got the gems of one who had left, and a change of zone reset them: 30 of 30 actors were wrong,
against none before. The refusal also lost the unsaved changes of 16 of 30 durable actors in the next deploy.

## What is left

No fix exists for a replacement. `new Item("spoon")` for a sword is the same call whether it renames or replaces the item, and the new release would keep the
level only in the first case. Moves and swaps of a durable state could be followed exactly by the identity of the decoded objects. That is not built.

## Test

`StateRewriterTest.keepsTheComponentsOfRecordsThatSwapTheirKeys` is an expected failure.
