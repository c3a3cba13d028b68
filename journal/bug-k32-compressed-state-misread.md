# A moved state that its handler compresses was misread (K32)

**Found by** an independent, model-run test on real processes. The new release still had the sender's record, but its handler decoded the inflated bytes with another, whose components were swapped.

**Cause.** `HandlerTypes` repeated the check of a move only when a handler decoded exactly the moved bytes. [typed-state.md](typed-state.md) held that transformed bytes cannot be told from a message's. The sender can tell them.

**Fix.** For each type, the sender records the length and hashes of the latest value that a handler has encoded, or else decoded. They move with the state, under wire versions 4 and 7.
If a handler on the target is about to decode those bytes with a conflicting type, the activation holds its state and answers `START_FAILED`.

**Rejected.** Refusing any first decoding with a type that the sender has not used needs no fingerprint. But it stops an actor without any deploy, as soon as it decodes a velocity that has the layout of its position.

**Still open.** An earlier value of the same type is not recognized, as in a map of compressed values. The hashes of all values would grow with each call, because nothing shows which of them the actor still has.
Wire version 6 carries no fingerprint. `ActorKind.withState` covers neither if the handler decodes with another type than the declared one.

**Tests.** `HandWrittenStateTest.holdsBytesThatAHandlerIsAboutToMisread` fails for `OPAQUE_COMPRESSED` without the fix. `holdsAnEarlierCompressedValueThatAHandlerIsAboutToMisread` is an expected failure.

**Cost.** A handler of a kind without `withState` hashes each value that it passes to a derived codec, and the header of a move grows by about 18 bytes for each type.
