# One large update stopped all watches of a busy link

**Found by** two independent model-run tests of the fix for F37. After one update of 3.8 MB, an unrelated watch got 1 of 400 updates in 20 s, and was not ended. 0.2.0 dropped only the large update.

**Cause.** A waiting update had to leave half of its link's queue free, so one of over 1.5 MiB passed only an empty link. Steady replies kept the link from emptying, and the other watches waited for their turn.

**Fix.** Whenever a busy link has delivered what it held at the start of the wait, it takes the next 128 KiB of updates, and at least one of any length. That replaces a timer on the link's
estimated wait, and so also sends a silent peer nothing more.

**Test.** `LargeReplyOverloadTest.deliversAllWatchesBehindALargeUpdateOnABusyLink`.

**Cost.** A link's queue can exceed `link.peer_queue` by one update.
