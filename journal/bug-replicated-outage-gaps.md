# Replicated actors in an outage of the database

Three faults needed the database where S11 promises that none is needed. The first was a known issue, and an independent model-run test found the others.

## An exception held the name

**Cause.** A failed activation began the write that completes its row. That write may arrive at any later time, so no successor could confirm on copies until it had an answer.

| Option | Result |
|---|---|
| Restart at once, as a move to the same node | Not built. An actor would start without a message, and a throwing `onStart` would loop |
| Let the successor find the record in `MovedCopies` | Rejected on paper. That table drops a record once a later activation has the name, which may be before it starts |
| **Write the open row first, and until that succeeds pass the record to the successor of any message** | Chosen. The record travels with the start, and `MovedCopies` finishes the row if that never happens |

The first version failed its test: an ended activation refuses requests after 1 s, before the new path saw them.

**Cost.** A failure takes one more write. If the database fails between the two writes, the actor waits as before.

**Tests.** `ReplicationTest.restartsAFailedActorWhileTheStoreIsDown`, which was an expected failure, and `ReplicatedFailureTest`.

## A graceful stop of all nodes lost every state

**Symptom.** All nodes got SIGTERM, and exited at `node.drain_timeout`. Of 40 actors, 21 then lacked confirmed changes, and were refused as `STATE_LOST`.

**Fix.** After its loops have stopped, a draining node writes `final_states`. It has each state that the store lacks. One is *proven* unless heirs could continue from it without the store, which
is also the condition for completing a row. The next process reserves those names, and starts an activation that only writes the row. That row decides, so a file
that is read twice or restored from a backup takes nothing back. Waiting beyond the timeout was no option, because a supervisor kills the process.

**The first version had three gaps,** which the same test found. Stops that waited for the store filled the drain's window, so only 768 actors of each node
stopped, and 17,697 of 20,000 were lost; such stops now leave the window. A process with fewer cores ignored the other cores' files; its cores now divide them.
And a node without a quorum wrote nothing, which is how the last node of a sequential stop ends, and the survivor of two hosts. It now writes its states and its copies as unproven,
so they become the newest state of a lost name, and accepting that loss takes nothing back.

**A reading of that code found four more.** The first three have tests in `FinalStateTest`, which failed on each of their seeds before.

| Gap | Fix |
|---|---|
| A process without the kind, as after a rollback, discarded the state, and its drain deleted the file. So did one in another cluster, or under wire version 4 | It releases the reservation, and keeps the state for the next file. Keeping the reservation would block the name and the drain |
| A recovery ended a stopping node's generation, and it exited at once. Its states had by then left their activations, so the file lacked them, and an accept took changes back | Without a lease, the file also gets every record that no activation has, as unproven |
| A state was given up 10 s after its name's first denial, even if the node had no lease in between | The 10 s begin again |
| A drain deleted a file that had not been read whole | It is renamed to `final_states.unread`, which nothing reads (`DataDirectoryTest`) |

A state whose kind or cluster never returns stays in the file until that is deleted.

**Open.** The names of a stop without a quorum are still refused as `STATE_LOST`. The node cannot know that no heir has continued elsewhere. A proof needs the recovery's seal to count a process
that has such a file as a survivor, and the file to hold the last view. `FinalStateTest.reportsNoLossAfterAStopWithoutAQuorum` is the expected failure.

**Limits.** The status is still 3. A node that returns after a kind's `onStateLoss` has accepted the older state is too late. The simulator does not end a forced drain at its
timeout, so the search does not reach the file.

**Tests.** `FinalStateTest`, which passes the states between simulated processes, and `ReplicatedStopTest` with PostgreSQL.

## A stopped actor was not copied again

**Symptom.** Actors passivated during the outage. Three kills, 66 s apart, then lost 4 of 16.

**Cause.** An heir whose copy says *finish* or *ask the store* must read the row, and copied nothing until then. Only it and the other heir had the state.

**Fix.** It copies the record at once, with its old token. Under the new token the copy would pass for newer than an activation in between, of which only the row tells.

**Test.** `ReplicationTest.copiesAStoppedActorAgainUntilTheStoreAnswers` failed on all three seeds before.

None of the three changes is in `models/ledger.pml`.

**A damaged file that the operator removed** made the next write fail at its rename, which lost the new states. The new file is now synced first, and only an existing file is renamed (`DataDirectoryTest`).
