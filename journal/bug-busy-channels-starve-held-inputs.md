# Busy input channels starved the inputs to a further actor

**Finder.** An independent, model-run test, by reading the fix for K44.

**How it showed.** With all 256 channels open and each always awaiting an outcome, the inputs to a further actor stayed held without a limit.

**Cause.** Only an idle channel gave up its slot, and one that sends faster than its round trip is never idle.

**Fix.** In all four clients, while a channel is held, the open ones send no further input before their outcomes. The first to have them all is closed, and its waiting inputs queue behind the held channels
under a new number. Nothing is unconfirmed at that moment, so the order holds and no input is repeated.

**Test.** The conformance rule "lets a channel that is never idle yield its slot to a held one".

**Cost.** While a client addresses more actors than it has channels, their inputs go in batches, each with a new session.
