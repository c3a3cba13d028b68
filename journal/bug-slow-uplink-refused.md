# A connected client with a slow uplink had its messages refused (0.3.0)

[Stream watermarks](stream-watermarks.md) have replaced this mechanism and its tests, and closed what is open below.

**Found by** an independent model-run test of the fix in `bug-client-order-across-gateways.md`, which caused it. Of 50 messages of 10 KB at 256 kbit/s,
35 were refused. With an uplink queue of 3.7 s, all 200 were. The client never failed over.

**Cause.** Only a message within its deadline releases the held ones, and a deadline was at most 3.56 s after the send. The ping that answered `late`
waited in the same queue, so it was late too. The held messages also expired 10 s after the first, while the ping was still behind the others.

**Fix.** `late` says for how long messages have been held, and is repeated each second while more arrive. The client extends its deadline by that time, so the
deadline comes to exceed any constant delay. The client still never leaves a silent gateway before a deadline, so the order holds as before.
The expiry counts from the latest held message.

**Rejected.** A ping that echoes the clock of `late` proves only that the client was there when it sent the ping. If the ping stalls and the client fails over,
it releases older messages after newer ones. Releasing the messages when 1 MiB is held breaks the order too.

**Test.** `LateMessageTest.holdsMessagesForAsLongAsFurtherOnesArrive` and `reportsForHowLongMessagesHaveBeenHeld`, and "extends its deadline" in the client's tests.

**Cost.** After a hold, the client stays with a silent gateway longer by the hold's duration, once. A held message waits for about one more uplink delay,
so a call that took between 3.5 and 5 s can now end as `unknown`.

**Remaining.** Late messages beyond 1 MiB are refused, as are held ones that nothing follows for `gateway.request_timeout`. The client is told of each. 0.2.0 handles them,
without any order across gateways. `LateMessageTest.handlesOverOneMebibyteOfLateMessagesOfAConnectedClient` is an expected failure.
