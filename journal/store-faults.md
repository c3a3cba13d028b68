# The store on the databases that studios run

## A transaction pooler

Behind PgBouncer 1.18, confirmed writes were lost. The driver names a statement `S_1` on its fifth use, the name lives in one server
connection, and claim, read and save took the same parameters, so one ran as another.

| Option | Result |
|---|---|
| `prepareThreshold=0` in the store's own pool | Leaves an application's `DataSource` unsafe |
| Literals in place of parameters | Independent of the driver, but doubles the bytes and puts states into the server's log |
| No names at all, set on each statement by reflection, because an application may bring its own driver | Safe, and used behind a pooler (commit f7f2050 uses it everywhere). Parsing and planning took 0.85 ms instead of 0.22 ms, which halved the rate of lone saves |
| Names while the server process is the one that the login announced | Chosen. A guard in each transaction checks it, so no guess about a proxy decides whether data is lost |

`SaveBenchmark`, in saves per second. The machine was busy, and alternating runs differed by a factor of two, so each pair ran at the same time on one server:

| Actors | 5c0f94f | Direct connection |
|---|---|---|
| 3 | 2,402, 1,377, 1,691 | 2,241, 1,307, 1,646 |
| 6,000 | 143,000, 177,000, 165,000 | 151,000, 164,000, 153,000 |

Without names, alternating runs on a disturbed 8-core machine gave ratios of 0.63, 2.1 and 0.47 for 3 actors, and 1.37, 0.92 and 1.07 for 6,000.

## Timeouts and the standby

A closed socket does not end a server process that waits, so each client-side timeout leaked one. `statement_timeout` is now set by a
statement in the same round trip and transaction. It does not run during a commit, so only a cancel request ends a wait for a standby.
The server then reports success with a warning. The store recognizes that by the routine's name, since the text is translated, and sets
`client_min_messages`, since a role can suppress warnings. Polls commit asynchronously and never wait for a standby.

## Locked rows

`SKIP LOCKED` in every save would lock each row twice. A batch instead has a lock timeout of 200 ms, and for 10 s after one, batches first
ask which rows are locked. An uncommitted insertion is invisible to that query, so a batch that times out is also halved.
A batch effect had one outcome for all its inputs; `PartialBatchException` gives each its own.

## Moved states

Under `available`, a move wrote a stale state under a fresh token over the other side's saves. An actor on plain `Checkpoints` did the same with
its first save after a move, so the token of the claim now travels with every moved state.

| Option | Result |
|---|---|
| The successor goes on writing under the source's claim | No new operation, but a split can give one source two successors, which would then share a claim |
| Read the row's token, then claim | Another claim fits between the two. It remains the default for an application's own store |
| One conditional claim | Chosen |

The first version carried only the last confirmed token. An actor that saves in `onStop` claims the row without learning it, so its successor
was rejected with no fault at all. The tokens of unconfirmed claims now travel too.

## Waiting for the store

After 0.9 s an actor took its messages and refused them, which only a request's caller learns. A queue in the library would escape the node's
byte limit and be lost in a move. The mailbox therefore keeps one-way messages and refuses requests. It takes at most half of the node's
mailbox space, for at most 30 s. An actor that has not restored by then stops, so an outage keeps fewer activations than the idle timeout of two minutes does.

Three processes with 256 MB each called 500 new names a second while PostgreSQL was down for five minutes. The live heap stayed at or below 55 MB,
no process exited, and all calls to durable actors were answered again in the first full half minute after the return.

## Failing reminders

Catching the exception and running on would keep an object whose fields are half changed. The actor still fails, but after a write of the next
attempt's time. The delay is the reminder's lateness, so it doubles without a counter, and a repeated name in the old encoding holds it.

## Wake-ups

Polls use the database's clock. That clock can step too, so a poll that sees it go back revokes the leases that end too late.
The first test of this passed on the old code: the simulator ignores steps of a wall clock.

An actor that was lost on a live host waited for the five-minute check. A lost activation can start no effect, so the runtime tells the node's poller of each stop.

## The floor and the id

| Option | Result |
|---|---|
| Each node grants nothing until it has read the floor | A node that restarts in an outage blocks its shards for all kinds, and a primary without a store grants at once |
| The id only in the join request | Unknown while the database is down, and the default file is chosen after the join |
| One field of the view: floor unknown, or the store's id | Chosen. The view that sets the id also exceeds the floor |

An automatic recovery waits for at most 2 s, inside its fence. Not waiting at all would lose the rule when a founding with a wrong URL is
followed by a restart with the right one. The id is a row, not the server's system identifier, which `pg_upgrade` changes.
