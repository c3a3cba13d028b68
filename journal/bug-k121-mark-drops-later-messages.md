# K121: the fix of K16 dropped durable messages that were sent after the acceptance

**Found by** an independent, model-run test.

**How it showed.** Nodes crashed within a minute of `store accept`. 13 of 15,862 later payments ended as `Unknown`, and were never credited. 0.4.0 delivered all.

| Cause | Fix |
|---|---|
| The receiver's mark lay a minute ahead, and so covered sessions that it opened afterwards. A crash loses a session that has no message yet | A new session's id exceeds the stored mark, whatever the clock says. Only sessions from before the mark are in doubt |
| A sender that was restored without a session sent the time of its checkpoint, which the receiver compared with the mark | That comparison is withdrawn |
| The end of a doubtful session failed every saved message of the stream | It fails only restored messages, and those with a transmission that may have found the session |

That reopened K16 for a row from before the session, which [the store's epoch now decides](bug-k16-accept-repeats-durable-message.md#a-row-from-before-the-session).

**Test.** `StoreAcceptanceTest.deliversPaymentsThatFollowTheAcceptanceThroughCrashes` and `deliversANewPaymentOnAStreamThatTheAcceptanceHasReopened`.

**Cost.** None, and no format changes.
