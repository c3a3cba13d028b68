# Datagrams are shared through one process per machine

Replaced by [routers](machine-routers.md).

## Problem

At 1,200 nodes and a few hundred requests a second each, a pair of nodes exchanges less than one message a second. So a
request costs 2.8 datagrams of about 150 bytes, and no link can coalesce anything. The machines carry about 82,000
datagrams a second each, whatever their length. A pair of machines, however, exchanges 1,500 datagrams a second or more.

I first took CPU time for the limit, since 30 nodes used 4.8 of 8 cores at 500 requests/s. That was the cost of waking
for each datagram: at 1,000 requests/s, where batching began, the same nodes used less.

## Options

| Option | Assessment |
|---|---|
| Each node forwards for some of the other machines | No new process, but two unbatched loopback hops for each datagram, and one paused node delays its whole machine |
| Rings in shared memory | The fewest copies, but a process can stop or die in the middle of a write |
| A process that regroups encrypted datagrams | Built as a prototype. It needs no key, but anyone could use it as a reflector, and each frame carries 52 bytes of overhead |
| A process that holds the cluster key and regroups plaintext (chosen) | Each hop is an ordinary encrypted datagram, so authentication, replay protection and key rotation are the node's own code. A frame's overhead is 16 bytes |

On 40 machines the prototype answered 99.0% of 1,200 requests/s per node, where direct sending had collapsed at 700.
It halved the CPU time of the machines' network stack, and the nodes' own CPU time became the limit. At 1,500 requests/s
from cold JVMs the chosen design answered half, with no core idle, and on four machines a data loop was starved for long
enough to end requests over a second late.

On 4 machines, where the network is no limit, the prototype gained nothing and raised the median latency from 7.6 to
12.2 ms (70 s at 1,000 requests/s per node, JIT compilation included). So it is off by default.

## Details

- Control datagrams never pass through it, so membership and leases do not depend on it.
- A sender uses a hop only while that acknowledges pings, which ride on bundles. An idle path sends nothing.
- The acknowledgement timeout was 400 ms at first, so that a busy machine would not fall back to direct sending at the
  worst moment. But links count as stalled after 200 ms, and the independent check saw 24 refused calls and 10 dropped
  tells after it killed or froze a bundler. The timeout is now 125 ms.
- Nodes once answered pings too. A node whose data port was configured as the bundler's then swallowed every frame.
- The flush delay of 2 ms gathers about four frames between two machines at 1,000 requests/s per node. It is the only
  value that was measured.
