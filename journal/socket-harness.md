# Running scenarios on real processes

## Problem

One scenario must give comparable results in the simulator and on sockets, including on 40 machines
where a machine may lose power in the middle of the run.

## Where network faults are applied

| Option | Verdict |
|---|---|
| `tc` and `iptables` | Needs root, and does not exist on a Mac. Kept possible as `external: true` |
| A proxy process | One more hop and one more bottleneck at 480,000 requests a second |
| At the sender | A delayed datagram dies with its sender, and `fast-restart.yaml` needs it to arrive afterwards |
| At the receiver, before decryption | Chosen. Corruption and duplication also meet the real cipher and replay window |

The cost of the choice: a dropped datagram still uses the kernel's time, and a paused receiver uses
none of its machine's bandwidth. Bandwidth needs one queue for all of a machine's processes, so its
state is a mapped file updated with compare-and-set. Across hosts the receiver cannot see the
sender's queue, so that combination is refused.

## Restart within a second

A JVM needs longer to start than the 200 to 500 ms that the scenarios ask for. So the next process is
spawned 5 s early and waits before it binds. That was not enough: the recordings of a
loaded run showed a gap of 1.0 to 2.2 s where 0.5 s was asked, because the node's own classes and cipher
loaded after the start command. The waiting JVM now starts and stops a throwaway node first. It uses
an ephemeral port, since a port that is merely free may be that of the crashed node.

From the start command to the first view, four restarts each, both variants at once on a loaded machine:

| Variant | Milliseconds |
|---|---|
| Spawned early | 633, 799, 703, 745 |
| Spawned early and warmed up | 240, 393, 262, 256 |

## Agreement between hosts

A TCP connection to a coordinator was the obvious design. It needs reconnection after a partition, and
its round trips include retransmissions. Instead each host repeats one authenticated UDP datagram with
its whole state ten times a second, and the reply carries the leader's. Nothing is ever retried or
waited for after the start, so a vanished host cannot block anyone.

The clock offset is fixed from the best of 40 round trips, because the node processes have already
used it. Later round trips only add the drift that they prove to the error bound.

A wrong guess: any reply from the source host's address was accepted as a sample. When host 0 was
killed and restarted, it took its time from host 1, host 1 kept sampling host 0, and each added the
other's error. The bound reached 869 ms in 45 s. A reply now names the process that sent it.

## Process footprint

30 processes with 2,500 actors each and a light load, on a heavily loaded machine, so the CPU times are
only comparable with each other:

| JVM | CPU per process until the load starts | Resident after 8 s of load |
|---|---|---|
| Default | 4.1 s | 130 MB |
| `-XX:TieredStopAtLevel=1` | 2.5 s | 108 MB |

The default stays, because throughput runs need the optimizing compiler. The demo uses the other.

## SIGHUP

One run lost a paused node with status 129. The shell that had started the run in the background
exited, and the kernel hangs up on an orphaned process group that has a stopped member. Each child
now has its own session.
