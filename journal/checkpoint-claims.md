# Claims, schemas and the default store

## Problem

Release 0.1.0 compared `(fencing_token, sequence)` and counted the row as written whenever the token was not lower. Two
activations with one token (after a recovery from old disks, a refounding, or a split under `available`), or two
`Checkpoints` objects in one activation, were told `true` for writes that the upsert had dropped.

## Who may write

| Option | Result |
|---|---|
| Only a strictly higher token claims; nothing else identifies the owner | Safe, but a claim whose answer is lost cannot be repeated, and a migrated actor would stop with its state |
| A new table with a claim column | Needs a migration, which a database user without `CREATE` or `ALTER` cannot run |
| A random 30-bit claim id in the upper bits of `sequence` | Chosen. No migration; old rows have id 0, which no activation draws |

A lower sequence number now returns false. Nobody sees that result: an activation has one write in flight, so only a
write that has already timed out, or the last one of a stopping actor, can be overtaken.

The first design kept the waiting save in the actor and lost the final save of an actor that stops while a write is in
flight, because a stopped actor gets no callback. `ActorLocal.onStop` now sends it.

## Schemas

The schema is a trailer, not a header: the value stays readable by its codec alone, and by release 0.1.0. A table of
schemas by fingerprint would save about 100 bytes a row, but needs `CREATE`.

Unknown components are kept by location (component indexes, alternatives, map keys). An element of a list has no
identity across a rewrite; matching by position or by value would attach one item's level to another, so that case is
refused. An actor that arrives by migration never restores, so its first save loads, merges and saves in one effect.

## The default file

| Option | Why not |
|---|---|
| Under the home directory, by cluster name | Unrelated clusters with the default name share state |
| By cluster id | A cluster founded anew starts empty without a word |
| By a hash of the seeds | Changing a seed changes the store |
| Refuse all but `cluster up` | Nodes on loopback can share a file, and the released docs let them |

The file lies beside the data directory, which outlives both the id and the seeds. The id only names the link through
which nodes with other directories find it.

## Readiness

The first plan failed `isReady()` while the store was down. The gateway refuses every call on a node that is not ready,
so an outage would have stopped the actors that need no store. Only the health endpoint reports it, and only for faults
of configuration and before the first success, which is what stops a bad rollout.
