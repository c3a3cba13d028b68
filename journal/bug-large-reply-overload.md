# A host that was asked for too many large replies answered nothing (F58)

**Found by** an independent model-run test of the clients' history: 5 of 11 overloads at three times the network's capacity ended with no reply at all.

**Cause.** Admission refused only at 32 MiB of queued replies for a caller, which is several timeouts' worth. The link then carried only replies to
expired requests.

**Fix.** A request is refused while the link to its caller would delay the reply by over a quarter of its timeout. That passed the test's one seed and the
original reproduction, but a review found that 19 of 60 cases failed with seeds 1 to 20. The links' windows filled the interface's queue of 105 ms. Its drops starved
single links, and its delay lowered the admit share until as little as 49% of the capacity was used. So the window that direct links share now shrinks, to a 32nd at most,
while the network's queue exceeds 25 ms. With a 16th, all cases of seeds 1 to 60 passed, but a lasting delay of 25 ms
counted as a queue, and a drain of 80 MB took 31 s instead of 7 and could lose states. The whole window now returns if the delay outlasts the smallest one. That failed 7 of
60 cases, because a 16th itself queues for 26 ms at 40 Mbit/s; with a 32nd, all cases of seeds 1 to 20 pass. Below about 20 Mbit/s the same is likely to happen again, which was not run.

**Undone.** On real processes, a drain behind 25 ms of added delay still timed out in three of three runs with the shrinking window, and in neither of two without it. Lost
states are worse than refusals, so the window no longer shrinks, and only the refusal remains. The cases that needed the shrinking were fixed by
[a window for each link](bug-standing-network-queue.md). The figures below are those of the first fix.

**Test.** `LargeReplyOverloadTest`. With replies of 20, 80 and 400 KB, the host answers 92%, 93% and 96% of its nominal capacity, and 8%, 2% and 1%
without the fix. In the original reproduction, all five overloads got 57 of 58 replies a second, and no request ended as `unknown`.

**Cost.** Small requests of the same caller are refused too, about 42% of them in that reproduction.

## Requests that were admitted together

**Found by** a rerun of an independent model-run test with replies of 4 MB on a fast link. About a fifth of the admitted requests were handled and ended as `unknown`, also on 0.2.0.

**Cause.** A link with eight times `link.peer_queue` drops further replies. Admission checked that only when a request arrived, so the requests of one batch all passed, and the first reply filled the link for the others.

**Fix.** The check is repeated when a request enters a turn. In one run each, 324 requests ended as `unknown` before, 515 on 0.2.0, and none afterwards; they are refused instead.

**Test.** `LargeReplyOverloadTest.refusesAdmittedRequestsWhoseRepliesWouldBeDropped`, which fails without the fix.

**Cost.** A second lookup of the link for each request, which was not measured. Requests that share one turn, and deferred replies, can still lose their replies. `dropsNoDeferredReply` expects that failure.

**Not a fault.** That test also reported refused calls to "another host". Rebalancing had moved some of the overloaded actors to the caller's node, so the link to that host was itself full of their replies. With
`placement.enabled=false`, all calls to an idle host succeeded. The other host, which itself offered 400 MB/s of uploads, refused 69 of 2,106 calls, all in the first 3 s.
