# A state that was decoded later or behind a prefix was not checked (F25, partly fixed)

**Found by** a reading of the journal for the list of known bugs; a test then confirmed it.

## Symptom

A release with swapped components joined and read 9 coins instead of 5. A visit to an old release reset an appended component.

## Cause

The type of a moved state was learned only from the exception of `restoreState` for no bytes.

## Fix

`StateLayout` also saves after the restore, tries prefixes of up to 8 bytes, and compares the saved bytes with the encoding of each record field.
The prefix is part of the contract's name, so a release that changes its version byte may change its type. Moves keep appended components behind it.

`saveState` and `restoreState` are arbitrary code, so no probe covers them all: a compressed state or a long header stays unchecked. A schema inside the
result of `Codecs.toBytes` would cover those. It was rejected on paper, because applications store these bytes, and 0.2.0 could not check them.

## Test

Five cases of `HandWrittenStateTest`, four of which were expected failures. The case with a long header is an expected failure.

## Cost

A starting node calls `restoreState` and `saveState` of each throwaway actor up to 18 times instead of once, or 274 if it
must invent a prefix.

## Follow-up

An independent model-run test of this fix found a correct deploy refused. Its actor had no state before `onStart`, so the probe invented the version 0, under which
each release named its current type. An invented prefix now counts only if the versions up to 32 select no other decoder (`StateLayoutTest`).
