# The replication protocol, modelled before it is built

**Problem.** A name survives the loss of its host, but its state does so only through a database write. Replicated actors are to keep
the state in other machines' memory, with two promises: a start that is reported as proven has every confirmed write, and a single
failure never gives `STATE_LOST`. Either is trivial without the other. `models/replication.pml` checks the rules below for one name. The code follows rules 1 to 7; for 8 to 11, see
`replication-ledger.md`, which replaced the successor queries.

## View fields, messages and states

| View field | Meaning |
|---|---|
| `pair` of each member | Up to two backups, by generation, or "the store". A restarted process is a new generation, which no pair names |
| `heirs` of each removed member | Its pair at the removal. It never changes afterwards |

A record is (name, token, sequence, state, recipient). Only a move's record has a recipient. Records compare by (token, sequence).

| Message | From, to | Content |
|---|---|---|
| Copy | Host, each holder of its pair and next pair | The newest record. Older unsent ones are skipped |
| Ack | Holder, host | The highest (token, sequence) that it holds |
| Pair request | Host, leader | The next pair, and the pair that it replaces |
| Index | Heir, other heir | Its frozen record of the name, or that it has none |
| Transfer | Source, recipient of a move | The move's record |
| Successor query | Whoever would start from a record; its recipient or taker, or all heirs of that node | The record's token. The answer says whether a higher token was held |
| Release | Taker, keeper | The taker has confirmed a record with its new token |

| Host's state | A record is confirmed by | Next |
|---|---|---|
| `STABLE` | One ack from the pair | `CATCHING_UP`, with a next pair. The *barrier* is the newest confirmed record at that moment |
| `CATCHING_UP` | One ack from the pair and one from the next pair. A holder in both counts for both | `REQUESTED` once every holder of the next pair has acked the barrier. `STABLE` with the old pair if one of them is removed |
| `REQUESTED` | The same | `STABLE` on installing the view that has the next pair. A request cannot be withdrawn |

| Inheritance | Next |
|---|---|
| `OPEN` | `EXCHANGED` once every heir has frozen and answered; `CLOSED` if none has a record. With a removed heir it stays `OPEN`: that is `STATE_LOST` |
| `EXCHANGED` | `TAKEN` when the taker starts the actor |
| `TAKEN` | `CLOSED` on the release. `EXCHANGED`, with the keeper as taker, if the taker is removed without a successor; that also applies before it has started |

## Rules

| Rule | Mutation that fails without it |
|---|---|
| 1. Output waits until its record is confirmed. After a start, that is a record with the new token | |
| 2. An heir that has installed its host's removal freezes that host's copies and acks nothing more | `ACK_AFTER_REMOVAL` |
| 3. A start from copies needs the answer of every heir, and takes the highest record. Both heirs then hold it. One is the taker, the other the keeper | `TRUST_ONE_COPY` |
| 4. The keeper holds the state until the release. Heirs keep the token after that, to answer successor queries | `DROP_EARLY` |
| 5. A backup that restarts empty is a removed member, and is replaced by a pair change | `RESTART_KEEPS_GENERATION` |
| 6. From the start of a pair change until the host installs its view, acks are joint | `NO_JOINT_ACKS` |
| 7. Every holder of the next pair, also one that stays, acks the barrier before the request | `NO_CATCH_UP`, `ONLY_NEWCOMERS_CATCH_UP` |
| 8. The fallback is a pair change to "the store", under rules 6 and 7, and so is the return. A store write alone confirms nothing until the host has installed the view without backups. Any member may then be the taker, and its claim of the row is the freeze | `STORE_BEFORE_WITHDRAWAL` |
| 9. A move confirms a record that names the recipient, and only then sends the transfer | `MOVE_WITHOUT_RECORD` |
| 10. Nobody starts from a move's record, the source included, unless the recipient or all its heirs answer that they held no higher token. The keeper asks the same about a removed taker | `RECIPIENT_NOT_ASKED` (for moves) |
| 11. A move goes only to a member whose pair has no removed member | `MOVE_TO_BROKEN_PAIR` |

A view decides no request of a removed host. A host repairs its pair also while it holds only a move's record.

## What the model found

- **Catching up only the newcomer loses a confirmed write.** That was the design, and the model's first version. With the pair {1, 2}, node 2
  confirms a write that node 1 lacks. No other node is left, so the pair shrinks to {1}, and there is no newcomer to wait for. The host
  fails, and node 1, its only heir, proves an older state. Two-backup pairs hide this, since the newcomer has the write. Hence rule 7.
- **A move can undo a repair.** The owner has a whole pair again after a failure, and moves to a member whose pair still names the removed
  node. That member's failure then leaves one heir, and the name is lost although the source has the state. Rule 11 came from reasoning
  about this, and its mutation confirms it.
- **Safety needs no lease.** A removed host may write and confirm forever in the model. Each quorum of acks meets the recorded pair, so
  whatever it still confirms is in a frozen copy. The lease is still needed for outputs that confirm nothing.
- **The store needs no protocol of its own.** As a holder in a pair change, it gets the withdrawal rule from the joint acks.
- **Dropping the keeper's copy early is safe, but not available.** It breaks only the second property: the taker fails before its first
  confirmation, and nobody has the state. The model demands that this double failure is survived if the taker's pair is whole.

**Wrong guesses.** The first form of the second property counted any failure during a move as overlapping an earlier, repaired one, which
would have excused that loss. `MOVE_WITHOUT_RECORD` seemed to survive: two searches of over 2.4 million states each were stopped before they
reached the schedule, in which the move's record is never copied. With only the source and the recipient failing it is found after 720,219.

## Bounds and state counts

Four nodes, one write and one failure unless stated. Each node's first pair is the next two nodes, and node 0 hosts the name. Repairs are
unlimited; "changes" are those without a failure. The default cases and their mutations took 45 CPU-seconds on a busy machine.

| Case | States | `models/check` |
|---|---|---|
| Two failures | 84,011 | Default |
| A change, or the fallback | 43,275 | Default |
| A move | 168,207 | Default |
| A change; nodes 0 and 3 fail | 416,387 | Default |
| A move to node 3; nodes 0 and 3 fail | 888,265 | Default |
| Three failures | 1,599,661 | `--full` |
| Two failures, two writes | 515,309 | `--full` |
| Two failures, five nodes | 66,823 | `--full` |
| Two failures, and a change or the fallback | 2,571,577 | `--full` |
| Two failures, a move to node 3 | 3,078,697 | `--full` |
| Two changes, the fallback and the return among them; two writes | 1,904,399 | `--full` |
| A move to node 3 and a change | 1,061,923 | `--full` |
| A move to node 3 and back | 437,575 | `--full` |
| A move to node 3 and back; nodes 0 and 3 fail | Not finished: no violation in 11.4 million states, at a limit of 3 GB | No |
| Two failures, a move to any node | Not finished: no violation in 2.6 million states of the first version | No |

`STATE_LOST` is no step of the model. It is a state in which the protocol has no step left and no member serves the name. That is allowed
only if a failure came before the owner had confirmed its start on a pair without removed members. So the check also finds deadlocks.

## Not modelled

- **Births, ends and the ledger:** open and closed rows, deletions, `persist`, `onStateLoss`, and how the registry tells lost from absent.
  When the tokens of rule 4 and the records of finished moves may be deleted is open too.
- **The registry.** Reservations, settling and the fence are one guard: no member has an activation. A successor query and the start that
  follows are one step. The code must make a recipient that has answered refuse the late transfer.
- **The store's single row.** The model has one per host, so a former host's write never meets a successor's claim. The store never fails.
- **Message delay in part.** A copy and its ack are one step, which confirms as early as possible, and so is the exchange of indexes.
  Copies, pair requests, view installations and transfers are delayed freely.
- **A cut-off host that returns** and reclaims its actors, `cluster recover`, drains, zones and the level at which an ack counts, several
  names, deltas, back-pressure and time. A zone's loss is several failures at once, and the model does not place pairs by zone.
- **Pair changes of a node that has never hosted the name,** and all of the features in one run: the cases combine at most those in the table.
