# A move lost the changes of a state just below the size limit

**Found by** an independent model-run test of the operator's tools. Of 10 states just below 4 MiB, the 3 largest lost a `setState` change in a deploy
with status 0.

**Cause.** The first save after a move also carries the predecessors' tokens, and was refused as `TOO_LARGE` after the move had been confirmed.

**Fix.** That effect may exceed `actor.max_message_size` by 64 KiB. The source checks that the state could be saved before it sends it.

**Test.** `DurableStopTest.movesAStateJustBelowTheSizeLimit`.

**Cost.** None.
