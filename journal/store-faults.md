# The store on the databases that studios run

## A transaction pooler

Behind PgBouncer 1.18, confirmed writes were lost. The driver names a statement `S_1` on its fifth use, the name lives in one server
connection, and claim, read and save took the same parameters, so one ran as another.

| Option | Result |
|---|---|
| `prepareThreshold=0` in the store's own pool | Leaves an application's `DataSource` unsafe |
| Literals in place of parameters | Independent of the driver, but doubles the bytes and puts states into the server's log |
| Named statements if the backend's process id shows a direct connection | Fastest, but a guess about every proxy decides whether data is lost |
| The threshold set on each statement | Chosen. By reflection, because an application may bring its own driver |

With `log_min_duration_statement=0`, parsing and planning a batch took 0.85 ms instead of 0.22 ms, beside 7 to 10 ms to execute it.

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
