# Placing actors by locality and load

## Problem

The fleet's 48 million messages a second fit its network only if three quarters stay on their machine. Actors started
where their names hashed and never moved, so 39 of 40 messages were remote, and a restarted node stayed empty.

## Finding the pairs

| Option | Why not |
|---|---|
| A majority vote in each actor | 16 bytes for every actor, and it says nothing about groups in which all talk to all |
| One Space-Saving table per node, as Orleans has | Random traffic replaces entries all the time, and a decision needs a pass over the table |
| The sender's name in each message | About 20 bytes more on the wire |
| Sampled edges behind a filter of hashes | Chosen: a pair costs memory only from its second sample, and a sample triggers its own decision |

Only the sender's node sees an edge. It sends its side of the rates to the receiver's node, which decides for both. So a
session that only listens still moves, and two actors never exchange their places. An actor moves for a pair that has 20%
of its traffic. A match has 12.5% with each of eight sessions, so it stays, and each session moves once.

## Balancing

Halving the difference with a random peer needs no estimate of the mean, but a new node would take half of one donor, and
that donor half of the next. With a sampled mean, a donor gives only down to 7% below it. In `LoadBalancerTest` this takes
at most 1.2 times the least possible moves, for 2 to 1,200 nodes. The receiver sets and reserves each transfer, so that
donors with stale reports cannot overfill it. Whole groups move; single actors would be pulled back by the locality rule.

Filling three new nodes first took 2,067 moves for the 1,500 needed. The actor count was read again before the agreed
moves had happened. The meter now expects them.

## The wrong guess: handler time is load

The first version counted handler time above 2% of a core. It was quiet in the simulator, where that time is modelled.

| Real run | Result |
|---|---|
| 5 nodes on a busy machine, random requests to 60 busy and 700 idle actors | 5,959 moves in 125 s, 4,876 of them of idle actors |
| 4 machines of 30 nodes and 8 cores, matches at full rate | 9 to 13 moves per new actor, and they never stopped |
| 40 machines, uniformly random requests, cold JVMs | 4.6 million moves in the first minute; the redirects overloaded the fleet |

Handlers are timed by the wall clock, so most of that time was preemption, compilation and cold caches. Idle actors cost
almost nothing, so a node moved thousands to shed a little, and counted that as progress. These changes were made together
and not measured one by one:

- Handler time counts only beyond 5 µs an input, at most twice the actor's usual time, and beyond a tenth of a core.
- A moderate imbalance must last 4 s, and exceed the noise of random arrivals.
- Idle actors move only to a node with fewer actors.
- A node that has given takes nothing for 15 s, and the reverse, unless two nodes differ by 20%. Without that exception, one
  node stayed 23% above the mean for 40 s after a rolling restart.
- A node that sheds its own messages takes nothing, because it handles fewer messages than it gets and looks idle.

A donor at first grouped all its actors, which stopped a node with 33,000 of them for 10 to 50 ms. It now searches from a
sample of 1,024.

The price is that a slow machine keeps its full share of cheap handlers, so `load_max_over_mean`, which is handler time,
shows the machines' differences. The report has the same ratio for messages beside it.
