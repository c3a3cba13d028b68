# Lost or absent: the row of a replicated actor

**Problem.** `replication.md` left out births, ends and `persist`, and had each start from a leftover copy ask its successor's heirs. A name
without a copy may be new, stopped or lost, and only a disk can tell which. The rules that were built are in
`docs/internals/replication.md`. No option below was built twice; the rejected ones fell to a schedule on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who writes the row | The node. It also completes it after an exception, a stuck handler or a failed start | The actor, as for durable kinds: those ends run no callback |
| When it is opened | At the start, in the background, unless the state is absent | At the first `replicate`: a running match would then wait for the database |
| A leftover copy | Its header says whether it may continue unasked. Any other start compares its token with the row's | Queries to the recipient and its heirs: the view would have to keep removed members' pairs, for an unknown time |
| Blank starts during a takeover | Reservations at the primary | None, with a start that waits for an inherited copy: a client's message always wins the race, so the match would leave its group |
| A doubtful copy | Written into the open row, so an operator finds it after any restart | Kept in the heir's memory and refused at the primary: a second table of lost names, gone with that heir |
| A returning host | Starts again from its record, with the primary's history as proof | A reclaim: any message to a lost name starts a refusing activation, which counts as an owner and destroys the true state |
| The operator's decision | Claims the name with the lowest reservation | A conditional SQL update: it works for one store only, and can mark the row of an actor that still runs |
| A state that the backups refuse | That activation confirms in the store | An error: the outputs would wait for ever |

## Moves

The first version (8d1e6d87) moved through the store: complete, offer, load, open. The search showed that a move which meets an outage
freezes its match for all of it (seeds 38100001186, 38100001233 and 38100001401). The direct move reuses the takeover's release, with the
source as the keeper. Its test found a loss in the first version: a move took only the last copied state, without a recent `setState`.

## What the search and an independent model-run test found

| Find | Cause | Fix |
|---|---|---|
| Seed 38100007724: a move lost a state with one failure | The target had no backups. Its empty pair confirmed the first record, so it released the source before the row had the state | It waits for the store. The model has no empty pair that confirms |
| One crash lost 246 of 600 states of 100 KB in heaps of 160 MiB | Copies had a quarter of the heap, a state takes four times its size, and the takeover wrote all rows at once. The heirs' heaps filled in turn | An eighth, and a budget for row writes |
| Names stayed unavailable, and then were lost | Their heirs did not host the kind | Such a kind keeps its rows complete |
| A zone's loss during a deploy cost 15 of 25 matches | Shared kinds outranked the zone. The first fix, holders with all kinds, had the same fault | The zone comes first |
| Blank starts after `store accept` and a power cut | The accepted standby lacked the rows' openings | Each epoch of the store rewrites open rows. Only the tester's script covers this |
| A rollback of `withReplication()` stopped matches | The target only completed the row | It then starts a successor |

## The model

`models/ledger.pml` has three activations of one name. It holds with one write (1,496,967 states) and two (10,799,448), and each of its eight
mutations fails. Its first violation was the model's own: it counted an accepted loss only when that activation confirmed, although its row
write may already have replaced the state. It checks safety only. It omits reservations' ranks, the loss of a primary and the operator's decision.

## 3,840 members

`scenarios/launch-night.yaml` has 120 machines of 32 cores in three zones, 200,000 states of 4 KiB and links of 1 Gbit/s. It has no other actors, and its rates are thinned.
`replica-copies/CopyTimeline.java` ran one seed of it on 629f195b, in 23 minutes of CPU time with a heap of 28 GB. It passed, and no state was lost.

| Event | Time | Names that lack a copy |
|---|---|---|
| A zone crashes | 3 s | |
| Its removal is installed, and its 66,000 actors have continued | 7.3 s; 8.3 s | All |
| | 11.3 s; 14.3 s | 108,000; 16,000 |
| **Every name has both copies again, 12 s after the crash** | 15.3 s | 0 |
| The zone returns empty, and holders move to it from about 50 s on | 18 s | 0 |
| A second zone crashes, with half of all actors | 70 s | |
| Its actors have continued | 75.3 s | All |
| **Every name has its copies again, after 15 s** | 84.8 s | 0 |
