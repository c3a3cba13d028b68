# An heir applied a durable message again after `store accept`

**Found by** the search, as seed 1017 of `accounts.yaml` with 2 to 4 nodes, shrunk to [heir-misses-acceptance](../scenarios/regressions/heir-misses-acceptance.yaml). It is a further case of [K16](bug-k16-accept-repeats-durable-message.md).

**How it showed.** The accepted database had a stopped sender's row from before its stream closed. The replicated receiver's host was cut off at the acceptance, and its heir applied the payment a second time.

**Cause.** A node tells the actors that run when it learns of an acceptance. The old host never learned of it, and the heir started the actor after its own round. So the state never got the mark that makes it doubt its senders.

**Fix.** An activation that continues the state of one from before the acceptance is told of it at its start (`ClaimChecks.reportMissedAcceptance`). The predecessor's token says so, because it has its view's number.
A second mark for the same epoch changes nothing, or it would cover the sessions opened since ([K121](bug-k121-mark-drops-later-messages.md)).

**Rejected.** Marking every inherited state that lacks the mark would also hit each actor that has started from its row since the acceptance.

**Tests.** `MissedAcceptanceTest`, and the schedule. A move from a source that has missed the acceptance takes the same path, and has no test.

**Cost.** One more write at the first move or failover of each actor that ran through an acceptance. If a recovery lies between the two, the mark is set again, so a message whose session the failover has lost ends as `Unknown`.
