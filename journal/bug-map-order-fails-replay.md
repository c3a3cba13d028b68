# An actor that replied with `Map.of` failed its own replay (F80)

**Found by** an independent model-run test of the incident tools.

## Symptom

The replay with the recorded jar reported a difference with equal fields.

## Cause

The codec keeps a map's iteration order, and that of `Map.of` changes with each JVM.

## Fix

The codec sorts the entries of `Map.of` and `Map.copyOf` by their encodings, which also covers a durable actor's checkpoints. For older recordings and
other maps, the replay accepts an output whose decoded fields are equal and whose bytes are a permutation of the recorded ones. A permuted checkpoint
cannot be decoded, so it is inconclusive if the state has a map, and a difference otherwise. Sorting every map was rejected, since receivers may rely
on a `LinkedHashMap`'s order.

## Test

`MapOrderTest` and `ActorComparisonTest`.

## Cost

Encoding such a map allocates an array for each entry. A jar that changes only a map's order passes, with a note.
