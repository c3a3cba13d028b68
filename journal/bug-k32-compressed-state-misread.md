# A moved state that its handler compresses is misread (K32)

**Found by** an independent, model-run test on real processes. The new release still had the sender's record, but its handler decoded the inflated bytes with another, whose components were swapped.

**Cause.** `HandlerTypes` repeats the check of a move only when a handler decodes exactly the moved bytes.

**Tried.** The sender recorded the hashes of each type's latest value, and the target held the state when those bytes reached a conflicting codec. That passed the test's script.
A second independent test then stopped an actor for good without any deploy: its handler had encoded `Position(0, 0)`, and after a drain decoded `Velocity(0, 0)` from a client's message.
Equal bytes do not prove a common origin, and that failure is likelier than the bug. Refusing any first decoding with a type that the sender has not used has the same fault.

**Fix.** The hashes are back, under wire version 7, and equal bytes alone no longer suffice. The target holds the state only if the two types also read different values for a component of one name,
the bytes are not part of the running message, and this activation has not encoded them with that type. `Position(0, 0)` and `Velocity(0, 0)` differ in no component, whatever their names.

Comparing releases instead was rejected: most applications set no version, and the new release can have both types.

**Tests.** `HandWrittenStateTest.holdsACompressedValueThatAHandlerIsAboutToMisread` was the expected failure. `EqualValueBytesTest` has the cases that made the first fix fail.

**Cost.** An actor without a declared state type hashes each value that its handlers encode, and a move carries 17 bytes more for each such type.

## What no check can decide

**A transformed value that is not the latest of its type, or whose new type shares no component's name.** The runtime sees a codec and an array. Take a handler that inflates its state and decodes it as `B`,
and one that inflates a client's text to the same bytes and decodes that as `B`. Both make the same calls with the same arguments, and only the first misreads. So any rule stops correct actors or misses some misreads,
unless the kind declares its type with `withState`. The rule above can still stop an actor whose client encodes, in text, the latest stored value with swapped names.

**A pending append or a Protobuf default that 0.4.0 has stored.** For `Event(coins, gems)` with 500 coins and `Event(gems, coins)` with 500 gems, 0.4.0 writes the same outbox, because it stores no schema of the event.
For `[default = 1]` and `[default = 2]` it writes the same row if the field is unset. A later release with the first type must open what the first program has stored, and so it opens what the second has stored.
Every value that a later release writes has that information, and a conflict is refused (`TopicDeployTest`, `ProtobufValueTest`, `TypePairPropertyTest`).
