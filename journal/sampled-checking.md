# Checking at fleet load

## The problem

With `rate: max` on 40 machines, each machine's checker ran out of a 22 GB heap. It kept a ring for each of 1,200 senders,
indexed by the sender's counter, although it saw only a fortieth of their messages; and it kept each of its own requests for
30 s, waiting for a handler on another machine. At 12 million requests a second the trace would also take 420 MB a second.
Its verdict said little: the other machines' nodes counted as missing, so no node was healthy and P5 and S2 never applied.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What to sample | Requests, or names | Names, by hash: a sampled name has all its messages, so order, counters and S7 stay exact |
| Order in the handler | The last sender in each actor (sees almost no pair twice); a ring for each sender (must be scanned after every redirect); a direct-mapped table of pairs | The table: 256 KiB and one cache miss. With a 28-bit tag in one word, 12 million requests a second would raise a false alarm each minute, so it keeps the whole hash |
| Latency | Percentiles of the sample, or a histogram in each process | A histogram for each second, so that any window and any set of machines add up exactly |
| Other machines' nodes | Missing, or as the scenario plans them | As planned, with the generations of the local views. Merged reports then equal the whole run's, which a test asserts |
| Timers | One each 100 µs is 300,000 wake-ups a second on a machine with 30 nodes | 30,000 for each machine. The wait counts as latency |

A machine that was cut off learns of evictions late, by which time the evicted node has been healthy again. So by itself it
judges only the removals that it saw in consecutive views.

## Cost

Two saturated processes on a busy machine took about 2.0 µs of CPU time for a reply, kernel included. The workload and its
checks had 17 to 20% of the Java samples (JFR at 2 ms, `traced_share: 0.004`), so they cost at most 400 ns, codecs excluded.
The order table is the largest item, with 5 to 6%. Keeping each sender's highest sequence, so that the table is only written
and not read, gave 4.9% twice against 5.1 and 6.1%. That is within the noise, and was dropped.

Six saturated processes as three hosts answered 33 million requests in 15 s, and each host checked its part in a 300 MB heap.
