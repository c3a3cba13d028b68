# Stopping a bad release at its first node

A release that could not read any wallet reached every node with status 0. A durable actor refused its messages without failing, so nothing
was counted or logged, and `cluster restart` asked only whether a node held a lease.

| Attempt | Result on three processes with 60 busy wallets |
|---|---|
| Only watch the restarted node's counters | Not built. Placement moves no actor between application versions, so the node's first wallets would come from the second drain |
| Move four of the busiest actors of each kind there, as placement would | Stopped after 2 nodes and 1,709 failed starts. All 135 moves were declined: the timer that guards each save counted as one of the application's, which keeps an actor from moving |
| **Exempt that timer, wait 500 ms for a save, and repeat until the node has started 16 actors** | Stopped after 1 node |

An actor without `saveState` cannot be a canary. For those the command checks again after the second drain, and starts that node with its old
jars. A supervisor chooses the jars itself, so there such a release reaches two nodes.

An application may always have some exceptions, so the limit is relative to the members before the restart. The median is used, because the mean
would let a bad node from an earlier attempt excuse the next one.

`/health/ready` counts failed names rather than failed starts. Otherwise a client that retries one damaged wallet could take every node out of its load balancer.

The median raised a false alarm in the independent check: one failing reminder throws five times in its first 8 s, and two of three members had no such actor.
A higher tolerance would only move the limit. Nodes now report where their exceptions are thrown, and an actor that repeats one of the previous release counts once.
