# Durable actors

## Problem

A wallet on `Checkpoints` had to queue messages until its restore, hold each reply until its save, retry failures and
move itself in a drain. Reminders and passivation were left to the user altogether.

## Where the gates live

| Option | Result |
|---|---|
| Both gates in the executor | No second encoding, but the core would know of stores, versions and retries |
| Both in a wrapper | Held messages would escape admission control, and end as unknown when the actor stops |
| The input gate in the mailbox, the output gate in a wrapper | Chosen. An output is encoded and decoded once more, which also freezes a mutable message |

Cloudflare's gate holds only the outputs after a write. Here all outputs of the callback wait, so `reply.send` before
`persist` is no bug, and a callback that throws has sent nothing.

The first limits were 3 s for both waits. Requests time out after 2 s, and admission refuses one that has waited for
1 s as overloaded, so no caller ever saw the store's fault. They are now 0.9 s and 1.5 s.

## Moving unsaved state

A successor that adopts migrated state in memory can acknowledge a repeated purchase whose write never became durable.
So the successor writes the bytes as they came and then restores like any other activation. That also lets a release
that cannot read them keep them.

## Reminders

Reminders lie in the checkpoint. A second table holds only when to start each actor, and is written in the same
statement. The actor's own timer gives the precision, so the poll can be slow, and starting an actor is `create`, which
needs no message type.

| Who polls | Result |
|---|---|
| A singleton actor for each kind | Fewer queries, but it needs its own failover and keep-alive |
| Every node, with `SKIP LOCKED` and a 2 s lease | Chosen. One indexed query per node, kind and second |

Finished wake-ups are overwritten with "never" instead of deleted: an upsert has no join for the planner to get wrong
while the table is still empty.

## Restart after a host's loss

A reminder that repeats every 5 s would do, but costs 67,000 updates and lookups a second for 333,000 matches. Rows name
their host instead, each poll renews that host's row, and the rows of a silent host become due. A false alarm costs one
lookup per actor.

## Batching

A batch is formed in the data loop's effect queue, from the calls that wait while two batches are running. The drivers
see one effect call, so the simulator runs the same code. There is no timer: an idle node writes at once.

Saves per second of three nodes on one PostgreSQL 15 (`SaveBenchmark`, three alternating runs; the host disturbed the
second pair):

| Actors | Release 0.1.0 | Batched |
|---|---|---|
| 6,000 | 15,700, 6,570, 14,900 | 262,000, 317,000, 342,000 |
| 3 | 5,080, 2,880, 4,900 | 3,490, 1,430, 3,340 |

So a lone save takes 0.9 ms instead of 0.6 ms. The guess that the server plans the array statement anew for each call
was wrong: it made 22 plans in 49,000 calls. A direct call to the store takes 40 to 50 µs longer than before; the rest lies
between the actor and the effect thread, and was not traced.

## On real processes

`DurableProcessTest`, twice, on a machine that was busy with builds:

| Test | Result |
|---|---|
| Wallet | 82,098 and 83,637 purchases; every balance exact after a restart of the cluster |
| Releases | 178,486 and 162,567 replies; none unknown, and no count lost |
| A million reminders, 4,000 a second | Each fired once. Median lateness under 1 ms. Those over 1 s late fired at most 5.8 and 6.1 s after the host's loss, and 9.9 and 10.1 s after the full restart began |
