# A drain ended requests as unknown (F61)

**Found by** independent model-run tests of the actor API and of client histories.

| How it showed | Cause | Fix |
|---|---|---|
| With replies of 1 s, a drain took 17 s and failed, and requests ended as unknown | No attempt held the messages for over 0.8 s, so the actor always owed a reply | From 7.5 s, every second attempt lasts as long as the actor's slowest reply |
| Requests with a timeout of 300 ms ended as unknown, with status 0 | Only a timeout above the default was sent, so the host held them for 0.8 s | Every timeout other than the default is sent, and a buffered request is refused after half of it |
| One long poll that was never answered failed every later drain | An activation kept a count of open replies and one deadline, which each later request renewed | `OpenReplies` keeps each deadline |

Half of the timeout is too long if the reply takes more than the other half. So `DepartureBuffers` measures the share of their timeouts
that a moving actor's replies take, and refuses a request once the rest no longer suffices.

**Failed attempt.** At first all of the second half of the 15 s was one attempt. An independent model-run test of that fix showed that
it withheld the message which an owed reply needed (`DrainCallTest.deliversTheMessageThatAnOwedReplyNeedsUntilTheLastAttempt`).

**Tests.** `DrainCallTest.endsNoRequestToASlowActorAsUnknown` (replies of 1, 1.5, 1.8 and 5 s), `endsNoRequestWithAShortTimeoutAsUnknown`
and `doesNotWaitForAReplyWhoseCallerHasGivenUp`. All fail without the fix.

**Cost.** A request with a short timeout is one or two bytes longer; 0.2.0 reads that field. A reply that is sent after its handler
costs an entry in a tree. Requests are refused during such a long attempt. The estimate knows only the
replies since the drain began, so a request that is much slower than those can still time out after it was held.
