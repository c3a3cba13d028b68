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

Five cases of `HandWrittenStateTest`, four of which were expected failures.

## Cost

A starting node calls `restoreState` and `saveState` of each throwaway actor up to 18 times instead of once, or 76 if it
must invent a prefix.

## Follow-up

An independent model-run test of this fix found a correct deploy refused. Its actor had no state before `onStart`, so the probe invented the version 0, under which
each release named its current type. An invented prefix now counts only if the versions up to 32 select no other decoder (`StateLayoutTest`).

## States that no probe finds

A `CodecInterceptor` now sees the derived codecs during `saveState` and `restoreState`, wherever their bytes go. The sender adds each type's schema, with a hash of its first
value, to a field of the move's header that 0.2.0 ignores. The receiver recognizes the value by that hash when a codec decodes it. If the codec would misread it, the actor
keeps its bytes and refuses messages until it moves on. Unknown components are put back inside the codec, before any compression or checksum, in a [repeated call](bug-repeated-save-loses-state.md) of `saveState`.
The first call's result is recorded, so replays stay equal.

Refusing the node by the types that a throwaway actor encodes was rejected: a release that raises its version byte and reads both formats would be refused, as in the follow-up above.
So the long-header test, which allowed only a refused node or a right answer, now expects `START_FAILED` on the other release, and the whole state afterwards.

The core may use neither thread-locals nor identity hashes, so the drivers supply both (`CodecSupport`). No identity map is iterated.

**Cost.** Each call of a derived codec reads a thread-local; this was not measured. Such a move carries its schemas. A replay of a refused start shows a difference,
because the header is not recorded (`RefusedStateReplayTest`, an expected failure).

**Left.** A state that no probe finds and that is decoded only in a later callback is still unchecked (`doesNotMisreadACompressedStateThatIsDecodedLater`, an expected failure).

**Two false refusals.** An independent model-run test moved states within one release. A value of another type with the same bytes, and a `restoreState` that tries one
type and falls back to the right one, were both refused for good. The refusal is now decided after the restore, and only if no compatible codec has run for the value
(`CompositeStateTest.restoresAValueWhoseBytesAnotherCodecReadsToo`). The actor's method thus sees the misread value before its instance is discarded.

**Unbounded tracking.** The same test rolled back states of a million separately encoded values. Their moves exceeded the handler timeout, so nodes exited and states were lost.
Beyond 4,096 values of a type, none is tracked now, and their appended components are reset as in 0.2.0 (`RestoredValuesTest`, with an expected failure for that).
