# Where the fleet's time goes

**Questions.** Thirty-two cores carry a tenth of the fleet's load, and have neither its network nor its 1,200 peers. So only 40 machines can show:

1. How far each phase of the main job is from its limit, what the machines do meanwhile, and why the last ones are last.
2. Which code refuses calls long after any fault, which failed every run of [the busy fleet](fleet-anchors.md).
3. Whether 48 million messages a second hold through the loss and return of single machines.

## Method

The main job at full size: 3 million actors on 40 machines of 8 cores, with JDK 25, an MTU of 1,500 and no class archive at the first start. Each host samples `/proc` twice a second into
`machine-profile.csv`, and `PhaseTable` makes the rows. A machine has finished a phase when its count has made 95% of its change. The builds also counted each refusal by its line of code.

The shares are of all cores, from the start of the phase until 90% of the machines have finished it. *Loops* are the data loops, a tenth of whose time is in system calls. *Other* is the control loops,
the collectors and the JVMs' starts. *Network* is the busy time outside the nodes' threads: interrupts and tunnels. *Stolen* is the wait for the hypervisor. The wait for disks was 0% in every phase. The cores of the steady load are the nodes' mean after the ramp.

The limits are counted from three measured costs: 0.3 µs for a message, which is half of what the minimal encrypted prototype needs for a request and its reply; 10 µs to start an actor elsewhere,
as in a drain; and 2.8 CPU-seconds to start a JVM. No protocol may replace a silent machine before the 2 s for which it may pause. This one needs 4.2 s when the cluster is quiet.

## The table

| Phase | Limit | Half | 90% | Last | Loops | Compilers | Other | Network | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **40 processes, 48.6 million messages/s** (`matches-cores`, seed 505) | | | | | | | | | | | |
| Start and join | 1 s | 14.2 s | 15.3 s | 15.3 s | 1% | 8% | 5% | 3% | 7% | 75% | Waiting: one thread starts each JVM, and each view at most doubles the cluster |
| Register the actors | 0.1 s | 13.3 s | 16.4 s | 24.6 s | 18% | 19% | 1% | 11% | 22% | 28% | 32 to 57% stolen. The others wait, because each member has only 64 creations pending |
| Steady load | 15 cores | | | 149 cores | 42% | 1% | 2% | 12% | 13% | 30% | |
| A silent machine | 2 s | 5.6 s | 6.5 s | 8.7 s | 44% | 9% | 3% | 12% | 10% | 23% | 39 to 50% stolen. All wait 4.2 s for the lease |
| A killed process | 0.02 s | 2.1 s | 4.4 s | 6.0 s | 45% | 2% | 3% | 9% | 18% | 23% | One had 48% stolen. The supervisors wait 0.25 to 0.75 s before they create a match |
| **1,200 processes, 24.3 million messages/s** (`matches-faults`, seed 502) | | | | | | | | | | | |
| Start and join | 10.5 s | 58.7 s | 58.8 s | 59.3 s | 1% | 21% | 30% | 9% | 6% | 32% | All wait for the last view |
| Register the actors | 0.1 s | 6.3 s | 6.5 s | 7.7 s | 39% | 40% | 6% | 7% | 6% | 3% | The two slowest processors |
| Steady load | 7 cores | | | 195 cores | 50% | 3% | 5% | 16% | 8% | 19% | |
| A silent machine | 2 s | 7.1 s | 7.6 s | 8.3 s | 47% | 11% | 13% | 13% | 9% | 8% | 31 to 36% stolen |
| A fifth | 2.1 s | 8.7 s | 9.2 s | 14.7 s | 51% | 15% | 11% | 10% | 8% | 4% | The last had restarted 35 s before: 31% compilers, and 2.7 times the actors to take |
| The fifth returns | 10.5 s | 68.0 s | 70.2 s | 70.2 s | 35% | 33% | 15% | 10% | 6% | 0% | All compile; their loops wait for a core six times as long as they run |
| A third | 2.2 s | 10.8 s | 16.8 s | 18.3 s | 54% | 13% | 10% | 12% | 6% | 5% | One was still cold, and one had 26% stolen |

| | 40 processes | 1,200 processes |
|---|---|---|
| A request: typical, slowest 1% (faults included) | 53 ms, 507 ms | 41 ms, 529 ms |
| A tick's lateness: typical | 0.9 ms | 2.5 ms |
| Failovers that callers saw | 5.9 s; 3.1 s after the kill | 7.2, 13.4 and 17.5 s |
| Verdict | Inconclusive: no violation, but 7.4% of the requests were refused | Fail: P5, S6, S7, S9. No healthy node was evicted |

A request needs at least two round trips of 2 ms, because four of five are redirected. With routers that is twelve hops, each of which waits for its batch.

## What was tried

| Finding | Change | Gain by itself |
|---|---|---|
| One of eight cores routed for its process, beside its own 150,000 messages/s. Where the hypervisor took half of the time, it fell behind, and its machine refused 99% of its requests | Three routers for eight cores | Refused requests in two pairs of 30 s runs: 8.9% to 1.9%, and 17.9% to 8.0%. It costs 7 to 8% more CPU time |
| | Eight routers (rejected) | 3.3% refused, for 12% more CPU time |
| Socket runs gave a process of eight cores one optimizing compiler. On slow processors its loops still took 10 µs for a message after 70 s, probably because they shared the profiles' counters | A compiler for every two cores | Ticks handled after a ramp of 20 s: from 93.0 to 96.4% in three runs, to 98.6 and 98.8%. The next change is in these too |
| Such a loop skips ticks and sheds nothing, so it looked underloaded and asked for more. One went from 9,500 to 15,700 actors | A loop whose turns wait for most of a round asks for no load | `SaturatedNodeTest` fails without it. No machine had over 77,000 actors afterwards, against up to 106,000 |
| Thirty loops wake 13,000 times a second on 8 cores | Batches of 8 ms in place of 3 (rejected) | 4.0 to 3.5 cores, and 3.3 with routers at 2 ms. But the typical request goes from 30 to 42 ms, and a machine without idle time batches that much anyway |
| | Batches of 16 ms (rejected) | 2.9 cores, and 60 ms |
| 15% of their samples were preemptions | `SCHED_BATCH` for the loops that yield (rejected) | None: 4.0 cores |

The last three were switched for 10 s at a time within one run. With the first, third and fourth change, `matches-cores` refused 7.4% of its requests; before (seed 501) it refused 17.5% and broke S9.

**A wrong guess.** One router seemed to forward 700,000 frames a second after a restart. Two members had the same number in the debug log.

## Answers

- **Calls long after a fault** are refused by machines that have no idle time: those that are still compiling, and those that lose a third or more to the hypervisor. Their own actors' ticks fill them, so
  refusing requests relieves nothing, and the hottest names stay refused. A redirected request that has spent two thirds of its timeout in their queues is `unavailable`, which P5 does not excuse.
- **Evicted healthy nodes had not stood still.** One run (seed 504) evicted 13 while the actors were registered, on two slow machines. The one that was traced had no gap over 1.1 s. Its turns took
  0.5 to 0.8 s, of which it ran for a tenth, and a loop whose turns exceed 0.4 s reports no progress. That is a bug, and it is open: a higher threshold would keep nodes that cannot answer.

## What stands in the way

No phase is within twice its limit.

- **With 1,200 processes the machines are busy.** A message costs 6.6 µs of a data loop, against 2.8 µs in one process, and still 4.8 µs with batches of 16 ms. The profile is flat: no Java method has over 1.5%.
  A view change takes about 10 core-seconds of control loops and compilers on each machine, which has 1.5 idle cores. Thirty JVMs repeat both, and only `node.cores` removes that.
- **With 40 processes it is the tail.** Three to five machines lose half of their time, and nothing moves load away from a loop that only skips ticks. Doing so needs each peer's spare time in the load reports.
  Requests are 1.2% of the messages, but their redirects make five messages of each, and all the traffic between machines. A name that shared its anchor's shard would need no redirect.

## The release

**Question.** The request path, the leases and the share's controller have changed since these runs. Do the three fleet scenarios pass on the release's core, without the counters, and does the table change?

**No.** These ran on 6b3bd4f9, on 40 other machines. The third had a class archive from the second. Two machines' files of the third were too large to fetch, so it covers 38.

| Seed | Scenario | Verdict | Failovers in s | Healthy nodes evicted | Requests: typical, slowest 1%, refused |
|---|---|---|---|---|---|
| 511 | `matches-cores` | Fail: S9 on two machines | 5.8 (silent), 1.8 (killed) | 0 | 32 ms, 323 ms, 7.8% |
| 512 | `faults-under-load` | Fail: S2, S3, S7, P5 | 7.8, 7.2, 7.8, 4.7 | 24 | 26 ms, 378 ms, 12.2% |
| 513 | `matches-faults` | Fail: S2, S3, S6, S7, S9, P5 | 8.7, 14.6, 20.0, 10.2 | 22 | 50 ms, 656 ms, 9.5% |

No run had an overlap or a lost one-way message. In seed 512 the hypervisor took 55 to 69% of the machine on which 23 nodes lost their leases. In seed 513 it took 46% of the machine whose evictions were opened.
Seed 502 had evicted nobody; whether the faster cut of the share contributed is not known.

| Phase | Half | 90% | Last | Loops | Compilers | Other | Network | Stolen | Idle | The last machine |
|---|---|---|---|---|---|---|---|---|---|---|
| **40 processes** (seed 511) | | | | | | | | | | |
| Start and join | 10.6 s | 11.0 s | 11.5 s | 1% | 8% | 6% | 2% | 4% | 79% | 27% stolen |
| Register the actors | 8.8 s | 9.8 s | 13.3 s | 19% | 21% | 2% | 13% | 17% | 30% | 48% stolen |
| Steady load | | | 141 cores | 41% | 1% | 2% | 12% | 13% | 31% | |
| A silent machine | 5.6 s | 7.4 s | 8.8 s | 43% | 7% | 3% | 12% | 11% | 24% | 18% stolen |
| A killed process | 1.8 s | 2.8 s | 7.2 s | 43% | 3% | 2% | 12% | 13% | 28% | Not explained: 43% idle |
| **1,200 processes** (seed 513) | | | | | | | | | | |
| Start and join | 35.5 s | 35.8 s | 35.8 s | 2% | 38% | 25% | 3% | 2% | 29% | Compiling |
| Register the actors | 4.8 s | 5.7 s | 6.9 s | 34% | 43% | 7% | 7% | 7% | 2% | 33% stolen |
| A silent machine | 7.2 s | 7.8 s | 9.5 s | 51% | 8% | 12% | 13% | 9% | 9% | 46% stolen |
| A fifth | 9.5 s | 9.8 s | 16.5 s | 55% | 11% | 9% | 10% | 9% | 6% | 40% stolen |
| The fifth returns | 50.5 s | 69.6 s | 69.6 s | 37% | 32% | 15% | 9% | 6% | 0% | Compiling |
| A third | 11.6 s | 17.1 s | 18.1 s | 57% | 10% | 11% | 9% | 9% | 4% | Still cold: 25% compilers |

The class archive shortened the start of 1,200 processes from 59 to 36 s. The other differences are within those between two sets of machines. All runs in this file cost 349 core-hours.
