# Five ways in which a drain ended calls as `unknown`

**Finder.** An independent, model-run test. The first two are new since 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On a slow link, `GOODBYE` came 6.5 s late, and 7 or 8 calls timed out | An event behind a long update counted as the end of an activation, for which the close waits | Events do not count; the next gateway repeats them | `SlowLinkTest.endsAConnectionWithoutFinishingALongUpdateForAQueuedEvent` |
| Of 3,000 clients that had told 30 actors each, about 600 got `internal_error` | Their 90,000 lookups exceeded the node's limits, and a refusal counted as a silent host | The lookups share tasks, and one that is refused as overloaded is repeated until `gateway.request_timeout` | `DrainCloseTest.confirmsTellsToMoreActorsThanItsNodeCanLookUpAtOnce` |
| A Node.js client that was busy for 2.5 s got the code 1006 | The gateway closed the socket after 1 s, and the platform discards unread messages when a write fails | A drain waits 3 s for the client's close, the silence that a client accepts itself | `DrainCloseTest.keepsTheSocketOfAStalledClientOpenForThreeSeconds` |
| From reading: the same delay behind a true last update | No request got a result while the `GOODBYE` waited | They are refused at once | `SlowLinkTest.refusesRequestsWhileItsGoodbyeWaitsForALastUpdate` |
| The C++ client lost results and the `GOODBYE` after a stall of 2.5 s | Beast cancels its reads after a failed write | `TcpStream` reports that write as complete, and the read reports the end | "cpp reads the last messages of a closed socket after a write has failed" |

**Cost.** A dead client delays its gateway's exit by 3 s instead of 1 s, after the node has left. After a longer stall, a JavaScript client's pending calls are still `unknown`.
