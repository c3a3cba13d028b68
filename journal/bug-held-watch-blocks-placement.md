# A durable actor that watched in `onStart` was never placed (F70)

**Found by** an independent model-run test of the actor runtime: none of 12 sessions followed its match within 20 s.

**Cause.** The watch waited for the write of the start, and then began outside `runAsStart`. So it counted as one that a move would end.

**Fix.** `GatedContext.watch` remembers that it was called during the start.

**Test.** `DurableStartTest.placesAnActorWhoseWatchWaitsForTheWriteOfItsStart`.

**Cost.** None.
