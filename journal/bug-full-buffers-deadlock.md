# A move or stop with a full buffer waited for itself

**Found by** an independent model-run test with recorded client histories. An actor that kept 20,000 small work items in its own mailbox
did not answer for 20.8 s in a drain, and 8,097 messages were dropped. Two actors with such backlogs that sent each other a message
and stopped did the same.

**Cause.** A stopped actor's buffer empties only after its output is accepted, and a full buffer accepted nothing. The cycle ended when
the senders gave up.

**Fix.** A buffer whose actor has waited 0.2 s for its output takes further messages, up to three times `routing.max_held_size` for
the node. Such a backlog may not fit in one offer. The actor then starts again on its node and works it off, and counts as busy. The
last attempt of a drain moves the state with the messages that fit, and fails.

**Test.** `DrainStateTest.movesAnActorWhoseLargeBacklogIsAddressedToItself`, which fails without the fix. No test reaches that last attempt.

**Cost.** Up to 96 MiB more on a node whose stopped actors wait. Past that limit the cycle can still form, and ends as before.
