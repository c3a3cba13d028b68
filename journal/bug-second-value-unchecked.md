# The second value of a moved state was not checked

**Found by** an independent model-run test of the fix in [bug-hand-written-state-unchecked.md](bug-hand-written-state-unchecked.md). 0.2.0 has the fault too.

## Symptom

A state was a header and a purse, or an envelope with an encoded purse. A release with a reordered purse misread it in 30 of 30 actors, and a rollback reset an appended component.

## Cause

The probe took the first value for the whole layout, and a state with a layout moved without the descriptions of its other values.

## Fix

If a save encodes several types, their descriptions follow the schema within its header field. 0.2.0 ignores bytes behind a schema. The first value is handled
by its layout as before, and the others inside their codecs. Sending such a state without a layout was rejected, since 0.2.0 would then drop the first value's components.

## Test

`CompositeStateTest`. A second value of the layout's own type is compared at admission, but still loses appended components (an expected failure).

## Cost

Such a move carries the schema of each type.
