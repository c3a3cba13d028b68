# A backlog in the mailboxes

The [admit share](admit-share.md) passed every simulated test with empty handlers. On real processes with 10 µs handlers, a slowed
machine answered only a quarter to a half of its capacity when it was offered ten times as much.

`benchmarks/run slow_machine` pins four nodes to one core beside 12 busy loops. All figures are single runs on 8 cores with JDK 17.

## Cause

The nodes read faster than their handlers ran. Their input kept emptying, so their shares stayed at 1, and they spent the core on
refusing requests at full mailboxes. A preempted turn also looked slow, and slow actors get one turn in each poll.

## Options

| Option | Real replies/s at 10x | Simulated share of the capacity at 3x, 10x |
|---|---|---|
| Count the time of the refusals as delay | 13,000 to 14,000 | 0.47, 0.23 |
| That, with a larger handler budget in each poll | 15,000 to 22,000 | 0.62, 0.61 |
| The least wait in the mailboxes | 4,000 | 0.90, 0.81 |
| The median wait; on real processes also handler time in proportion to the loop's other work | 31,000, oscillating | 0.86, 0.82 |
| That, with no limit on the handler time | 42,000, but input waited for seconds | Fails |
| The mailboxes' drain time, bounded by the median wait; handler time up to 12 ms | 30,000 | |
| That, with handler time up to 3 ms (chosen) | 24,000 to 43,000 in eight runs | Above 0.7 |

The drain time alone would refuse requests behind a broadcast, which they overtake. So the median wait of requests bounds it. A
first version also counted the waits of other inputs that somebody awaits, and refused cheap requests during such a broadcast.

## The share delayed failovers

Once these nodes shed, the last name of an unrelated crashed node answered after 5.3 to 8.2 s in five runs, and before after 4.0 to
4.6 s. A name restarts when a call reaches its new primary, and the senders refused most of those calls. For 3 s after the view they now get
the share of one-way messages. This does not apply if more than an eighth of the shards lost their primary, because those calls
could then overload it. That limit is an estimate, not a measurement.

## Result

| Build | Shared memory | Capacity, replies/s | Replies at 2x, 4x, 10x | Failover |
|---|---|---|---|---|
| Before | Yes | 38,700 | 127%, 122%, 32% | 4.6 s |
| Before | No | 44,000 | 93%, 99%, 25% | 4.1 s |
| After | Yes | 26,500 | 106%, 166%, 161% | 4.0 s |
| After | No | 42,700 | 95%, 102%, 101% | 4.4 s |

Afterwards no request timed out during the excess, and at least 99.98% were answered from 5 s after it. All calls to other names were
answered, and no live node was marked dead.

Figures above 100% show that the closed loop understates the capacity. It runs first, and the rates keep rising for a minute,
probably because the compiler shares the slowed core. Against the best rate of its run, the lowest figure is 64%, at 2x.

`benchmarks/run large_messages` offers 2.5 to 3 times the capacity in 1 MiB requests. Four runs, two of them before this change,
answered 66% to 78% of that capacity and all small requests. The cause of that loss was not investigated.

## Cost

Cold processes refuse more while they warm up. With `cold-start-at-full-load.yaml` on sockets, 30 processes on 8 cores answered 86% and
90% of the requests of their first 90 s, against 93% and 95% without these two changes. No run had a violation or an eviction.

## The tolerated wait

With a tolerated wait of 20 ms, `matches-faults` on 40 machines refused a hot name for 15 s, and shed 1.5% of the calls between bystanders after a heal. A loop there
waits longer than that for its next time slice. With 100 ms, and with moves to a shedding peer allowed, the run passed and shed 0.5%. One run of the benchmark then gave 108%,
164% and 127% with shared memory, and failovers of 5.4 and 4.7 s. The cold start was not measured again.

That tolerance applied only to the median wait, which lags. So the signal was 0 while the queue built up, and then rose four times as fast as the queue. The share swung between 0.01 and 1 every 2 s,
and the independent check once measured 67% of the capacity. The tolerance now applies to the drain time too. At three times the capacity, in the simulator:

| Signal | Share | Least capacity answered, of five loads |
|---|---|---|
| min(drain, 4 x (median - 100 ms)) | 0.05 to 1 | 86% |
| That, and no fast rise while any request waits | 0.04 to 0.62 | 87% |
| min(drain, median - 100 ms) | 0.02 to 1 | 75% |
| min(drain, 2 x median) - 100 ms | 0.22 to 0.42 | 92% |
| min(drain, 3 x median) - 150 ms (chosen) | 0.32 to 0.35 | 95% |
