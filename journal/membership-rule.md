# One rule for who stays a member

## Problem

The search kept finding schedules that a further threshold would have fixed. Their causes:

| Scenario in `scenarios/regressions` | Cause |
|---|---|
| `recovered-node-evicted`, `late-eviction-after-rival-ballots` | A leader whose quorum was merely late, by 9 s or 1.25 s, proposed an eviction. It stalled for 18 to 20 s and was then adopted |
| `late-detection-beside-slow-nodes` | A slow node's refutation arrived 9.7 s after its crash and revived it |
| `name-unreachable-on-healthy-host` | Late answers counted, so nodes behind a 5 s delay were readmitted and no view settled |
| A half-connected node, a slow switch | Any answer through a helper counted as alive. Failover took 121 and 150 s; now 6.7 and 12.5 s |

## Decision

Evidence is an echo of the leader's clock, so a delayed datagram proves only an old contact. A round counts against a member only
if a whole quorum echoed it. That replaced the confirmed rounds, three restart conditions and the leader's pause rule, and
`silence.pml` checks it. A member that cannot serve says so and then misses rounds too.

Who cannot serve could be decided by the leader, from everybody's reports of bad links. That is a vertex cover over up to n² reports.
Each node testing itself needs no reports, and singles out the node with many bad links, not its peers.

In the detector, one budget and one score replaced the lossy state, the lagged state and the pacer of pings. The sweep now starts
from a timeout and not from 500 ms of silence, so pauses start none, and its factor rose from 16 to 64. A dead mark ends only with
the answer to a probe.

## Wrong guesses

- Trials alone left chains of groups, in which two nodes pass 40% of their trials and share no neighbour. Hence the census.
- The census started from a dead mark, which never forms while gossip carries refutations. It starts from a timeout at either end.
- One prompt turn of the data loop counted as progress. A node 1,100 times slower made one every few seconds.
- Members whose echoes were late counted as about to be evicted, which blocked graceful leaves.

## What it did not achieve

The code is not smaller. The detector went from 2,894 to about 2,700 lines, partly because its messages moved, and leasing from 670
to 1,700, partly because the evidence for evictions moved there.

A node behind about a second of delay, or seconds of jitter, passes its trials and can still fail calls. A trial timeout of 1.25 s
ended three such failures of the search, and was rejected: a good link may have a round trip of 1 s, so healthy nodes would fail it.

False deaths under the cluster's own load were not reproduced. `fleet/split-under-load.yaml` gave the earlier control plane none at
82,000 or 35,000 datagrams per second and machine. At 35,000 it took 14.3 s to fail over and the current code 8.4 s, but with other
changes to the data path, and the p99 of probes rose from 0.2 to 2.1 s.
