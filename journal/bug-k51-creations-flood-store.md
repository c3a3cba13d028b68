# K51: creations were acknowledged faster than the store could start them

**Found by** an independent, model-run test, and by `fleet-replicated-many`.

**Symptom.** PostgreSQL had 5% of a core. Of 99,934 acknowledged creations, 80,915 stopped 30 s later. Running wallets lost 89% of their saves, one of them
for 76 s. The log said that the store did not answer, and that another client locked rows.

**Cause.** Nothing counted waiting restores at admission. The timeout for a failed store also ran while the store was working. All calls shared four connections and
each effect's queue in their order of arrival, and the pool gave up after 2 s.

## Fix

| Part | Rule |
|---|---|
| `StartLimiter` | A start's calls are its restore and the write that follows it. Once over 1,024 of a process are unfinished, and one is 0.45 s old, a core admits only as many as it has restored in 0.45 s. So a start takes about that long, whatever the store's rate. A [distant store](bug-start-limit-collapses-on-distant-store.md) has a longer window |
| `EffectQueue` | Writes of starts and takeovers have one of an effect's two batches, sized to take a second. A `persist` moves its actor's waiting write to the other. A call that would expire in the store does not start |
| `ConnectionScheduler` | Batches of claims and first writes get half of the connections, and go last. A wait goes on while others succeed |
| `InputGate` | A call that fails while others of its effect succeed has the cause "busy", which restarts the 30 s. A created actor stops only at a failure after them |
| `StoreMonitor` | A timeout while other operations succeed is "busy", as is a lock timeout while only nodes have transactions. Neither changes `store_up` |

**Options that were not taken.** Answering `create` after the restore slows only callers that wait for their answers, and the fleet's do not. A limit on age alone admits half a second of the
offered rate in each wave. A fixed count refuses a cold node's ordinary burst. Counting only restores lets the dearer writes pile up.

**Wrong guess.** The lock timeouts needed no other client: on a starved server the nodes' own statements outlast 200 ms.

## Result

One run each, with the same database.

| Offered | Acknowledged | Stopped | Wallets' saves that failed |
|---|---|---|---|
| 100,000 replicated | 7,750 | 0 | 5 of 4,055 |
| 1,000,000 replicated | 6,683 | 0 | 0 of 2,389 |
| 1,000,000 durable | 8,805 | 0 | 12 of 2,413 |

In one run of `fleet-replicated-many`, no collapse remained, and an actor took 2.7 row writes. It still had 746 violations of P5, which are untraced. Four of its log lines blamed another client,
probably for a node's transaction between two messages, so one younger than the lock timeout no longer counts. That change has not run there.

**Tests.** `BusyStoreTest`, whose simulated store shares a rate of rows among its running batches (`StoreCapacity`), and `BusyDatabaseTest`. Scenarios still have an unlimited store.

**Cost.** `create` and requests that would start an actor can be `OVERLOADED`. Until the limit applies, a node admits whatever arrives in 0.45 s. One-way messages are never refused for it, because nobody would
repeat them. An application's own `DataSource` gets no order among its connections. A request that times out before any call has failed still says "does not answer".
