# After a rollback, release 0.4.0 started holders' copies instead of the hosts' states

**Found by** an independent, model-run test, as a violation of S11. It was a regression of [K6's fix](bug-k06-graceful-stop.md), and was never released.

**How it showed.** Before `cluster upgrade`, three nodes stop during a database outage, and start with 0.4.0 while clients call.
Up to 39 of 60 actors answered `STATE_LOST`, or accepted a loss. By reading, the accepted state could be a holder's lagging copy.

**Cause.** Each stop now writes the records that no activation has, such as held copies. Release 0.4.0 wrote them only without a lease.
It reserves all entries of an activation alike, so an unproven copy could claim the name before the host's proven state.

**Fix.** The unproven records that 0.4.0 would have left out are *supplementary*. They come last in `final_states`, with the format byte 2.
Release 0.4.0 reads the entries before the first unknown format. A state stays supplementary through further stops, also once it has started an activation.

**Tests.** Three in `RetainedStateTest` have `Release040` in their names, and run under wire version 6. The two that begin with `hides` fail without the fix.
`DataDirectoryTest.writesSupplementaryStatesLastInAFormatThatRelease040DoesNotRead` covers the file.

**Cost.** After such a rollback, 0.4.0 warns that it cannot read all of the file. Its next stop renames that to `final_states.unread`, which this release reads after the next upgrade.
The rows then decide, as for any file that is read again.

**Rejected.** To write the copies only under wire version 7, or into `final_view`, which a join deletes: a restart with this release would then lack them too.
To hide the copies of a node without a lease: they may be the newest states that are left, and 0.4.0 offers those.

**Wrong guess.** A restart during an outage starts no final state, because it waits for the store's epoch. The test of a started copy needs a store that answers and refuses saves.

## After a stop without a lease

A node without a lease still gave 0.4.0 its copies, as 0.4.0 itself does.

**How it showed,** on real processes. The oldest of three nodes is cut off while another confirms a change, and then all lose their leases, stop, and start with 0.4.0.
`onStateLoss` got the lagging copy for 29 of 30 actors, although the host's file had the change. With the files of 0.4.0 itself it was 30 of 30.

**Wrong guess.** Four earlier runs with a lagging holder lost no change. In them the host was the oldest node, whose claims seem to come first.

**Fix.** The copies of a host that drains are supplementary too, since it writes its own states. A host that does not drain in its view writes the next token where 0.4.0 reads it, so that its state outranks the copies.
No successor has that token, because any began in a later view. This release subtracts the offset again.

**Rejected.** To raise every host's token: the source of a move can have a successor with the next one, and a draining host's would tie with its heirs' reservations. To lower the copies' tokens: 0.4.0 then prefers an older row.

**Tests.** `RetainedStateTest.hidesTheCopiesOfStoppedHostsFromRelease040AfterTheirQuorumHasEnded` and `DataDirectoryTest.ranksAHostsStateAboveItsCopiesOnlyForRelease040`.

**What remains with 0.4.0.** It reports these states as lost, since it has no proof from files. A lagging copy can still come first if the host has crashed, if its holder has missed the start of its drain, if the actor had ended, or after a second stop.
