# One deadline for each request

**Problem.** A request did not carry its time in a link. After a blocked port, a host ran requests that were 11 to 22 s old, and a slow handler then delayed everything else.

| Option | Result |
|---|---|
| An absolute deadline, with each peer's clock offset estimated from its fastest message | On paper: it covers routers, but a virtual machine whose clock stops for 2 s would have all its requests refused until the estimate decays |
| The sender removes expired requests | A segment that was sent once cannot change |
| **The time of queueing, on the sender's clock** | Chosen (`QueueTime`). Each datagram already has the sender's timestamp, so the difference is a lower bound that needs no state |

The receiver shortens the timeout by that age, so the mailbox, a move and a redirect all count from the caller's start. A request without any left is refused, also in the mailbox.

**Cost.** Two bytes for each request. **Not covered:** the time on the wire and in a socket's buffer, and requests through routers.

## Related refusals

| Symptom | Cause and change |
|---|---|
| Deferred large replies ended as `unknown` | The link dropped replies at the same length at which it stopped admitting requests. A reply's size is unknown at admission, so no exact reservation exists. The room between that length and half of the node's limit now belongs to the replies that are owed, unless the link is stalled. Beyond it they are still dropped |
| During a serial handler's turn, a caller with 16 KiB queued refused requests to that host | A direct link gave up after 250 ms of silence, and a routed one after 1.2 s. Both now use 1.2 s. Large requests to a crashed node end as `unknown` for a second longer |
| Requests were refused for over 5 s after a pause at 95% one-way load | A quarter of the timeout was left to the network whatever it needed. It now gets a sixteenth and twice the measured round trip, if that is less |

## What no system can do

- **One serial thread.** A node's callbacks share state with its serial actors, so they must not run during a handler, and Java cannot preempt one. A request's callback
  therefore runs up to one turn after its deadline.
- **A backlog longer than the timeout.** A request must follow its sender's one-way messages (S3), and a pause drops none of them (S10). At a load u, a pause P and bursts
  every B leave u(P + B) of work, which shrinks by 1 - u each second. While that exceeds the timeout, the request cannot be answered, and is refused.

Failures of 20 seeds, with the earlier figures from [the first fix](bug-slow-handler-fails-other-calls.md): 76000101797 had 35 of 40 and has 0, 80000020196 had 16 and has 0,
`slow-handler-large-requests` had 16 and has 0. The changes were measured together.

**Tests.** `RequestDeadlineTest`, `QueueTimeTest`, `LargeReplyOverloadTest.dropsNoDeferredReply` and `BacklogTest`.
