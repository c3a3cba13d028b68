# Routers or direct sends between processes with several cores

**Problem.** Through [routers](machine-routers.md), a request and its reply wait for seven loops and two flush delays, and a slow router delays its machine. Without redirects, a machine of `matches-cores` sends
30,000 messages a second to 39 others. That is 770 for each trunk, or about 1.5 for each datagram.

## Measurements

Real processes on four cores of a shared machine, with JDK 25, over loopback, and 15 s after a ramp of 30 s. There are three runs of each, in turns; `-XX:ActiveProcessorCount=32` kept the loops from batching as on a crowded host.
The [sparse case](direct-sends/sparse-pairs.yaml) has about the fleet's rate for each pair of machines, and the [dense case](direct-sends/dense-pairs.yaml) ten times that.
"Before" is 85fa02c4. The other rows are 959d7baf, which has [the anchor routes](anchor-routes.md), with `link.router_threshold` at 2,000 or at its maximum.

| Case | Design | p50, ms | p99, ms | CPU-seconds | Thousand datagrams/s |
|---|---|---|---|---|---|
| Sparse | Before | 7.8, 7.9, 8.1 | 15.4, 16.1, 17.0 | 34.5, 37.0, 39.0 | 14.1 to 14.8 |
| | Routers | 5.2, 5.3, 5.2 | 10.4, 10.8, 10.2 | 32.7, 37.2, 33.5 | 11.5 to 11.7 |
| | **Direct** | 2.2, 2.3, 2.2 | 4.5, 4.9, 4.7 | 32.3, 34.4, 32.7 | 21.3 to 21.4 |
| Dense | Before | 4.4, 4.7, 4.5 | 10.3, 15.2, 10.7 | 42.9, 46.4, 42.7 | 9.2 to 10.2 |
| | **Routers** | 3.9, 3.9, 4.2 | 10.2, 10.6, 16.0 | 37.3, 38.4, 36.8 | 6.7 to 7.4 |
| | Direct | 3.7, 2.3, 2.3 | 107, 13.9, 8.0 | 37.9, 43.5, 40.6 | 43 to 46; 1 to 103 refusals |

Wake-ups dominate the sparse case's CPU time, so it shows no difference there. In the simulator, with 320 members and [three machines that keep pausing](direct-sends/stolen-machines.yaml),
p50 and p99 were 3.5 and 63 ms with routers, and 2.0 and 56 ms directly, with 0.01% refused. The loss of a fifth failed over in 4.2 s with both.

The fleet ran `matches-cores` without faults, once for each row. The last two rows are 9fd1e04a, which has further speed work, on other machines than the first.

| Design | p50, ms | p99, ms | Cores of the nodes | Cores of the tunnels |
|---|---|---|---|---|
| 85fa02c4 | 32 | 440 | 134 | 38 |
| Routers | 9.1 | 98 | 97 | 45 |
| **Direct** | 8.5 | 75 | 89 | 51 |

**Wrong guess.** I expected direct sends to halve the fleet's latency too, for 20 more cores in the tunnels. Both differences are far smaller.

## Decision

Both designs stay, and the traffic chooses. Routers alone are the parent of 1f888e49. Since that commit, the threshold of a process with several cores counts once for each eight machines over which
its messages spread. Among 40 machines, routers start at 73,000 messages a second and end at half of that. The spread is estimated from the member's own messages, so traffic to a few backups or a hot
actor keeps the former threshold, as do clusters of up to nine machines and nodes with one core, whose acks rarely find a carrier.

After a burst, such as a large failover, a load above the lower mark stays on the routers.

| Not built | Why |
|---|---|
| Waking a loop for each hop within the process | Up to 60,000 wake-ups a second on each machine, by my estimate, against about 6,000 |
| Each core sends to the other machine's router | A datagram has one sender, so it batches no more than a direct link, and has one more hop |
| The cores fill shared datagrams below the links, and the receiver passes on its siblings' parts | It would combine the routers' datagrams with nearly direct latency. But it is a third path with a new wire format, which the simulator would not run, and each message keeps a link's header and cipher |

What remains is 51 cores in the tunnels, for about one datagram for each message.
