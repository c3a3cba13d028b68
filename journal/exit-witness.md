# Failing over at once when a process has ended

After `kill -9`, the names of a node were blocked for 4.6 s, because no peer can tell an ended process from a paused one.
[A restart](restart-without-lease-wait.md) already had a proof, but only the successor could give it.

## Who witnesses the exit

| Witness | Why not |
|---|---|
| A peer that gets a reset or an ICMP error | A firewall sends both for a live process |
| A neighbour that waits for the lock of the data directory | There is none with one node on each machine |
| A supervising JVM | 30 further JVMs on a machine |
| **A shell that reads a pipe which only the JVM can write** | Chosen. It has 3 MB resident, and the pipe ends only when the process does |

The JVM gives the shell encrypted notices in advance, so the shell has no key. They are Base64, because Bash splits a datagram at a line feed.
A notice names a join id, never an address or a process id. Closing an embedded node does not end the pipe, because a handler may still run.

The witness must outlive the JVM. In a container the launcher therefore stays as process 1, and the witness ignores the `SIGTERM` of systemd.
Kubernetes kills a whole container that exceeds its memory, so there a sidecar reads a FIFO. A witness that dies too leaves a silent crash.

## What still has to wait

The view that removes an ended member has no fence, but its names wait until that view has settled. **A paused member therefore delays
the failover** until it resumes or is evicted. It may still accept the ended process's queued output (`MUTATE_NO_SETTLING` in `restart.pml`), and it may host names
of the lost directory shards, which only it can report. Avoiding the first needs a short lease for each member, and the second a synchronous copy of each grant.
Neither was built.

**Without such a copy, no protocol can skip the wait.** Let the primary P end while the member M is paused under a valid lease. In one run, P's last datagram granted a name
to M, and lies in M's buffer. In another, P never sent it. Every other member has received the same in both, so if it starts that name in the second run, it does in the first. M then resumes,
reads the grant before the new view, and starts the name too, against S1. So the names of P's shards must wait until M has reported or its lease has ended. By default an actor runs on its
primary, so these are nearly all of P's names. The copy would add a round trip to every grant, and its holder would be one more member that can be paused.

## What the measurements found

- Retries overshot a failover of 50 ms with their usual backoff. It is now at most 32 ms while such a view settles.
- A killed router held its neighbours' datagrams until their probe timer, 0.36 s. They now ask again when it leaves the view.
- The first failovers of a cluster run uncompiled code, so the warm-up includes a killed leader.
- The harness recorded a crash after the kill, and S2 then saw the successor start first. It now stops the process, records, and kills.
- A recording cannot show its own end, so replay infers a witnessed crash from the peers' views.

The real runs shared three cores of a machine with a load of 60 to 90.

| Run | Gap |
|---|---|
| Simulator, 1,200 nodes: a member; the leader; a machine's 30 processes | 0.12 s; 0.12 s; 0.37 s |
| 5 nodes, replicated matches, 20 kills, as JavaScript clients see it | Median 0.10 s, worst 0.19 s |
| 30 nodes, of which 20 are killed in turn, the leader first | 0.66, 0.37, 0.27, 0.33 and 0.26 s, then 0.08 to 0.21 s. The first took 1.48 s before the warm-up change |
| From the kill to the eviction: process 1 of a namespace; a sidecar; `node.cores=4` | 23 ms; 47 ms; 21 ms |

[The performance page](../docs/performance.md#a-killed-process) has the comparison with Hazelcast. Nothing ran under a real systemd, Kubernetes or cgroup limit.
