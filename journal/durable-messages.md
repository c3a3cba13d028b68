# Durable messages and idempotency keys

## Problem

"The match ends, so pay ten wallets" needed a hand-written outbox of 35 lines and deduplication in each wallet. A message that follows a
`persist` was sent at most once, and a caller that got `Unknown` had to put its own ids into the state.

## Decision

The sender's `Outbox` is part of its checkpoint. `OutboxSender` sends it as numbered inputs, so `NumberedInput` removes the duplicates of clients,
actors and keys alike. Only the tables of sessions differ, in their limits and retention.

| How a receiver's session begins and ends | Result |
|---|---|
| Sequence 1 opens it if its creation time is recent, and it expires | The first design (`client-protocol.md`). It has the fewest writes, but a wrong wall clock pays twice. A leaderboard would also keep one session for each match of the retention |
| An open whose id the sender keeps only in memory | A fenced sender under `available` opens again after the close, and its old outbox is applied twice |
| One permanent session for each pair | Both states grow with every actor that they have ever met |
| An open whose id the sender saves first, and a close after the sender has saved that it repeats nothing | Chosen. No clock decides, and an idle pair stores nothing |

A used session ends only by its close, so a missing one has applied nothing. The open therefore needs no write, and the sender simply opens again.
`models/outbox.pml` checks this, and fails without each of its three waits. The exception is a sender whose row an operator has removed from the database. Its session is evicted from a full table
after 30 days, and the receiver records the highest evicted id. A sender with such an id is told `unknown`.

**Writes**, counted from the protocol: a busy pair needs one at each end for a message, fewer when messages share a write. A pair's only message needs four at the sender and two at the
receiver. The sender's are shared by all receivers of one callback, so a payout to ten wallets takes about 24.

**Refusals.** A receiver takes no further message until the sender has saved a refusal. So a session holds at most one outcome, none is forgotten, and each
acknowledgement covers all earlier messages. An exception or an undecodable message is no outcome, because a deploy may fix it.

**Replication.** Both ends wait for the store. A receiver that confirmed from a copy would destroy coins in a state loss, as a sender would create them. A successor on a
backup cannot tell whether the store has what its copy has, so it saves before it sends, and each repeat is answered after a write.

**A stopped actor.** The store's wake-up continues an outbox, and a close starts its receiver. Either would run `onStart` of a finished match on a deleted state, and a kind that
restarts would then run for ever. The checkpoint therefore records the `stop()`, and such an activation is *dormant* until a new message or a reminder. Holding all messages
instead was rejected: a slow store never finishes a delivery within the second that a request may wait.

**After `deleteState`** the row keeps a marker with the outbox, sessions, keys and watermarks. A deleted row already stays for its claim, so no wake-up removes expired keys;
the next write does. `Checkpoints` writes a plain actor's watermarks in the same place.

**Keys** open their own session, because a caller outside cannot save an id. They are the only part that expires by the wall clock. A full table refuses new keys instead of forgetting old ones.

## Limits of the design

- A recording has no snapshot of an actor while it has an undelivered message.
- Each write encodes the whole outbox and all sessions. That is why a receiver's backlog is limited to 1,024 messages and 256 KiB.

## Evidence

`workload.transfers` follows each coin: no entry twice, none out of order, none lost from a saved state, and each debit is credited or refunded within 15 s in which all calls succeed.
Of 1,000 new seeds on 3 to 12 nodes, none violated S12; two failed S7 and P5, as their schedules do without wallets. The search found three planted bugs at its seeds 1, 8 and 14: sessions that are not
stored, a message that leaves before its write, and a replicated receiver that skips the store. One node's crash did not show the first, because a duplicate needs both ends to forget.

## Figures

`ApiBenchmarks messages`: three nodes and PostgreSQL share three cores of a loaded machine, with 2,000 senders and one message for each write. Two writes for a message bound the ratio at 0.5.

| Version | Messages to a fixed receiver, as a share of plain saves | Payouts of ten by a new actor |
|---|---|---|
| The wake-up in each write | 0.30 to 0.35 | 0.13 to 0.15 |
| The wake-up once a second | 0.34 to 0.39; in a second run 0.43 and 0.45 | 0.10 to 0.14 |
| The wake-up every 2.5 s | 0.31 to 0.49 in ten rounds, with a median of 0.41 | 0.11 to 0.18 |

Counting the rows in the store showed 2.00 checkpoints for a message, which is the minimum, and 0.04 to 0.05 wake-ups; the longer interval leaves 0.01. That is 2% of the rows, far below the noise, so the higher median is no evidence of a gain.
A payout's message takes 2.8 to 3.2 checkpoints. The target was 0.4. The profile has no hot spot left in the outbox. A payout also pays for its actor's start, its deletion, and the open and close of each session.

`TradeSimulationTest` ran the example's wallets for 1,002 seeds. At first 13 never converged; in 12, the test kit had ended a generated upgrade between its rollback and its next deploy, which it now completes.
Then 1,001 kept every coin and item. In seed 7887 the cluster does not form again after crashes with empty disks, so its wallets were not read.

## Later corrections to keys

A model-run test on real processes found four, which `DurableMessageTest` now has. Another message with a used key got the first one's reply, so a session now keeps the message's hash. A handler's `OVERLOADED` was kept for
the key. A reply after more than 2 s was never recorded. And another caller's exception ended a keyed call as a failure, which `RetryPolicy.IDEMPOTENT` did not repeat.
