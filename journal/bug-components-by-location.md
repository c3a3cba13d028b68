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

## Tried and undone

74bff73e took a record's first text or enum as its identifier. It followed unchanged records to other keys, refused a save in which an identifier changed in
place, and took such a map value for a new one in a move. A copy of the reproduction that accepts a refusal passed, with 0 of 50 actors wrong.

An independent model-run test of that fix showed it to be worse than the bug for the commoner shape, a map by player id whose values change. Two seats that
exchanged PLAYING and WAITING counted as swapped, a new player got the gems of one who had left, and a change of zone reset them: 30 of 30 actors were wrong,
against none before. The refusal also lost the unsaved changes of 16 of 30 durable actors in the next deploy.

## Fix

`RecordTracker` follows the decoded objects by identity. An object that a move or a swap relocates keeps its components, or their absence, since the new release
would have moved the same object. A record that the application constructs continues the one at its location, as before. Equal bytes are never taken for identity,
so the seats that exchange their status stay right. It covers durable actors, `Checkpoints`, moved states, and the checkpoints of moved states.

Three rewrites show that an owner is ambiguous: a new record at the location of one that has just moved (a new item, or `previous = current; current = current.next()`),
a constructed record at a second location (a move, or a constant), and a move to a location that cannot hold the components. `persist` refuses them. The first attempt showed
that a refusal loses unsaved changes, so it happens only if the running callback's are the only ones. Otherwise the location decides, as before.

## What is left

A replacement in place cannot be told from an update. Let two new releases handle one message by `put("hand", new Item("spoon", 0))` and by
`put("hand", new Item("spoon", old.level()))`. Both have the same old release, which runs `put("hand", new Item("spoon"))`, and both stored the same bytes. So no
function of the old code, its run and the stored state gives both results, and whatever is written is wrong for one of them. Only a refusal is never wrong. It
would refuse every change to a nested record that has such a component, which 0.2.0 documents as working, and a rollback would stop those actors. A state in memory
cannot be refused at all without losing it. So the update stays the meaning, and a replacement still inherits the components. A removal and a later addition
between two moves of a state in memory look the same, since nothing encodes it in between.

## Test

`StateRewriterTest` and `MovedRecordTest`. The former expected failure built new objects with exchanged values and expected a swap. That is the transfer above, so it now
expects the opposite, and a real swap has its own test. `givesNoComponentsToARecordThatReplacesAnother` is an expected failure.

## Cost

While a state has unknown components, each write also traverses the objects that can contain them; [bug-tracker-fills-heap.md](bug-tracker-fills-heap.md) has the heap. Refused writes fail the actor, which restarts.
A replay of a plain actor that saves a moved state shows a difference in that save once a record has moved, because recordings lack the sender's schema.
