# An embedded node's drain lost accepted calls (F63)

**Found by** an independent model-run test of the clients. At the end of 5 of 17 drains under load, `ask` was unknown, and in four
`tell` had returned true for messages that were never sent.

**Cause.** `KinetraNode` gave every unfinished call the result "may have been handled" at its stop, also those still in its queue.

**Fix.** The data loop and the stop compete for a flag of each call. One that the loop has not taken is refused with `UNAVAILABLE`.

**Test.** `KinetraNodeTest.refusesTheCallsThatAreStillQueuedWhenItStops`. **Cost.** One atomic flag for each call.
