# Calls to 715,000 replicated actors fail long after any fault

**Found by** two fleet runs of `replicated-many`: 746 and 120 violations of P5 ([the runs](fleet-time-0.5.0.md)).

**Wrong guess.** That balancing never settles. The machines' counts of actors show one rebalancing after each return, each ended within 10 to 15 s, and two returns of a third of the actors
explain most of the 639,000 moves. The 176 views are changes of pairs, and end about 40 s after each return.

**How it showed.** All failures lie in or just after such a rebalancing, in which 100,000 to 150,000 actors move within 3 s. It begins about 40 s after the return, when the joiners' transitions have ended.
In the run with the database's counters, they last as long as its writes do, and are most frequent while it has lost half of its CPU time.

| Cause | Fix | Test |
|---|---|---|
| Each move writes its row in the background. The first write of a new actor, which its caller awaits, joined the end of that queue | It is background work only while 64 starts are unfinished | `RebalancingStoreTest`: 19 of 1,200 calls ended as `unknown`, and now none |
| While a stalling target or primary delayed an offer, the source redirected each request to itself. After ten prompt redirects the caller concluded that the name had no host: `unavailable` | The source refuses such a request as `overloaded` after half of its timeout, as it does in its buffer | `SlowMoveTest` |

Both were reproduced in the simulator. The fleet's reports do not name the refusing code, so its share of each cause is unknown, and the fleet run was not repeated.

**Cost.** Up to 64 writes of starts can precede a save. A rebalancing still offers the database more rows than it takes, and they wait in memory.
