# A moved state that its handler compresses is misread (K32)

**Open.** One fix was tried and withdrawn.

**Found by** an independent, model-run test on real processes. The new release still had the sender's record, but its handler decoded the inflated bytes with another, whose components were swapped.

**Cause.** `HandlerTypes` repeats the check of a move only when a handler decodes exactly the moved bytes.

**Tried.** The sender recorded the hashes of each type's latest value, and the target held the state when those bytes reached a conflicting codec. That passed the test's script.
A second independent test then stopped an actor for good without any deploy: its handler had encoded `Position(0, 0)`, and after a drain decoded `Velocity(0, 0)` from a client's message.
Equal bytes do not prove a common origin, and that failure is likelier than the bug. Refusing any first decoding with a type that the sender has not used has the same fault.

**Left to try.** Apply the hashes only between different releases, and only if the sender's release lacks the decoding type.

**Test.** `HandWrittenStateTest.holdsACompressedValueThatAHandlerIsAboutToMisread` is an expected failure.
