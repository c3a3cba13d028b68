# K2: a second failure a minute after the first lost every state of a host

**Found by** an independent, model-run test at the limits.

**How it showed.** Four hosts with a round trip of 10 ms; one was killed, and another 62 s later. With 100 ticking matches, 13,394 of 40,100 actors were `STATE_LOST`.
With 4,000 idle states of 250 KB, 1,502 were. Drains of a holder ran into their timeout "with 0 actors".

**Causes.**

1. A stream sent repairs only while less than 32 KiB was in flight, whatever the round trip: 2.9 MB/s at 10 ms.
2. Writes counted against those 32 KiB. Beside ticks, one repair passed for 16 writes.
3. Until the repair ended, the view's pair named a removed holder, so the remaining one could prove nothing, although it had every confirmed record.

**Fix.** Repairs have their own window, `RepairWindow`. It is the repair's size times the measured round trip, divided by 10 s, between 32 KiB and the 512 KiB of the writes.
So a repair takes 10 s unless the link is slower, and a small one still delays nothing. `PairPlanner` first asks for the pair of the remaining holder alone, which needs no copying, and adds the second one afterwards.
A host that fails during the repair then has a whole pair. `uncopied_actors` still counts its actors until the second holder has them. `models/replication.pml` has both steps.

| Option | Assessment, by reasoning |
|---|---|
| A fixed window of 512 KiB | Every small repair would put 512 KiB ahead of the requests on its link |
| A window that grows while the acks stay fast | A busy holder looks like a queue, so the repair would be slowest when a second failure is likeliest |
| The smaller pair for a draining holder too | The drain would end at once, but a rolling restart would run on single copies |

**Tests.** `PairRepairTest` has one for each cause. On real processes, both cases lose none; the repairs ended within 10 and 20 s of the kill.

**Cost.** One more pair change for each host that loses a holder. A large repair can put up to 512 KiB ahead of a request.

**What remains.** The link's window of 512 segments limits a stream to about 50 MB/s at 10 ms. A host that has lost both holders confirms nothing until its repair ends (K50).
