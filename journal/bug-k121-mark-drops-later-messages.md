# K121: the fix of K16 dropped durable messages that were sent after the acceptance

**Found by** an independent, model-run test.

**How it showed.** Nodes crashed within a minute of `store accept`. 13 of 15,862 later payments ended as `Unknown`, and were never credited. 0.4.0 delivered all.

| Cause | Fix |
|---|---|
| The receiver's mark lay a minute ahead, and so covered sessions that it opened afterwards. A crash loses a session that has no message yet | A new session's id exceeds the stored mark, whatever the clock says. Only sessions from before the mark are in doubt |
| A sender that was restored without a session sent the time of its checkpoint, which the receiver compared with the mark | That comparison is withdrawn |
| The end of a doubtful session failed every saved message of the stream | It fails only restored messages, and those with a transmission that may have found the session |

**Open.** K16 returns if the accepted row of a stopped sender is the one between a stream's first message and the save of its session's id, which is normally a few milliseconds later.
Such a row does not show whether it precedes the acceptance. It would need the accepted epoch's number, which is a format change. The stream's random id has no room for it, since a collision loses messages.
The expected failure is `reportsARepeatAsUnknownAlthoughTheSendersRowLacksTheSession`.

**Test.** `StoreAcceptanceTest.deliversPaymentsThatFollowTheAcceptanceThroughCrashes` and `deliversANewPaymentOnAStreamThatTheAcceptanceHasReopened`.

**Cost.** None, and no format changes.
