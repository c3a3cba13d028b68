# K54: a drain of large replicated states ended other actors' requests as `unknown`

**Found by** an independent, model-run test at the limits.

**How it showed.** While a host with 1,000 states of 250 KB drained, 242 of 1,958 calls to actors that did not move were `unknown`.

**Causes.** A successor's first copy, a whole state, waited in the same queue as the deltas that replies await. Moves were paced by the link to the target, which then had to send each state twice more.

**Fix.** A record for which the holder has no base is bulk, whether it comes from a start, a move, a takeover or a final state. `BulkQueue` orders it, and it shares the [repairs' window](repair-window.md).
Writes of up to 16 KiB pass between the pieces of a long record, which every release's receiver accepts. The source of a move already keeps each state until its successor has a copy,
so it offers a target no more while 1 MiB is in that stage. No message has changed.

The queues alone kept the staying actor's requests from ending as `unknown`, but 310 of 1,000 calls to moving actors failed, so the pacing is needed too.

**Tests.** `PairRepairTest.sendsTheWritesOfRunningNamesAheadOfFirstCopies` and `LargeReplicaDrainTest`. On real processes with a round trip of 4 ms, all 2,520 calls were `ok`.

**Cost.** A drain moves at most 1 MiB and one state to each target in about three round trips. While a drain saturates a link of 100 Mbit/s, requests are still refused as `OVERLOADED`:
in one simulated run of a near-final build, 6% to a staying actor and 20% to moving ones. The likely cause is that a draining node's links have no limit on their queue.
