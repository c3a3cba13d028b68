# Replacing a killed process without waiting for its lease

## The problem

A process that was killed and restarted at once was admitted within 0.2 s, but its names stayed blocked for a whole lease, because the old process
might only be paused.

## What proves that a process has ended

| Evidence | Why not |
|---|---|
| A new process on the same address | An address can move to another machine while the old one is paused |
| A process id, a reset or an ICMP error | Ids are reused, and the others describe a path |
| The same data directory, by its member id | A copy has the same id |
| **The lock on the same file of a local file system, in the same boot** | Chosen. The kernel releases it only when its process ends or closes the file |

The last clause needed two more rules. An embedded node can be closed while a handler still runs, so `close` erases the nonce in the lock file. And POSIX drops
a process's lock when it closes *any* descriptor of the file, which a second node in the same JVM did on its way to "directory in use"; a held file is
now never opened again. The nonce also separates two containers whose overlay file systems report the same inode.

The proof names a join id, not an address, so a stale disk cannot vouch for a later member.

## Queued output

The first plan only left out the fence. `restart.pml` shows what that misses (`MUTATE_NO_SETTLING`): a member that has not installed the new view still accepts
the old process's delayed datagrams after the successor has started. The entries of a restarted host therefore stay until the view has settled, and until the
fence of any member that was evicted for lagging. Lowering a full fence when the view settles would have done the same with new state in snapshots and
in both loops.

## Results

Failover at 40,000 requests/s per node, with 6 simulated nodes, and 4 real processes on a loaded machine:

| | A member | The leader too |
|---|---|---|
| 0.1.0, simulated | | 4.43 s |
| No fence, simulated | 0.61 s | 1.64 s |
| The proof also replaces the leader at once, real processes | | 0.82 s |

A restarted leader's requests were first forwarded to its own address until the members' acks were overdue.
