# Half of a surrogate pair was saved as `?` (F22)

**Found by** an independent model-run test of the stores.

## Symptom

Two nicknames were cut inside an emoji. After a restore they were one key, and a confirmed balance had vanished.

## Cause

`String.getBytes` replaces an unpaired surrogate by a question mark.

## Fix

`WireWriter` and `WireReader` use WTF-8, which equals UTF-8 for well-formed strings. That covers derived and hand-written codecs and the names of reminders.
Throwing was rejected: the actor would fail at each save, and refusal texts, which are truncated, take the same path.

## Test

`CodecsTest.keepsUnpairedSurrogates`, which fails on the parent commit. The original reproduction passes.

## Cost

One more pass over each encoded string. A node of 0.2.0 reads such a surrogate as U+FFFD.
