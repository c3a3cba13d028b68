# Held copies filled the disk, and a second stop lost the hosts' own states

**Found by** an independent, model-run test, as violations of S11, REP-4 and OPS-5. Both were regressions of [K6's fix](bug-k06-graceful-stop.md), and were never released.

| How it showed | Cause |
|---|---|
| With 4 MiB of own states on disks of 18 MiB, a second stop of all nodes in an outage left all 120 actors `STATE_LOST` | The used file stayed. Beside it, own states and copies went into one temporary file, which `ENOSPC` discarded |
| With 9 MiB, `final_states.unread` kept the disk full for good, and the cluster stayed down after a later stop | A partial last entry counted as damage, and a damaged file is never deleted |

Also, by reading: one core's copies preceded the next core's own states, a SIGKILL left an unread `final_states.tmp`, and the exit status was 3, as for every stop in an outage.

**Fix.**

- A running node deletes the files once the store has, or supersedes, all their states (`FinalStateManager`).
- `FinalStateWriter` first truncates the earlier files after their last needed entry. It then writes the own states of all cores, then the copies, and only then deletes the earlier files.
- Each file is read, also an unfinished one. A partial last entry is its end. The new file takes the name `final_states` once it has all own states, so release 0.4.0 finds either those or the earlier file.
- Copies that do not fit are cut back to leave 1 MiB free. The node logs what it has written, and exits with 74.

**Tests.** `FinalStateWriterTest` has a disk with a capacity and a kill at any byte. `ReplicatedStopTest.deletesTheFinalStatesOnceTheStoreHasThem` and `failsAStopThatCannotWriteItsFinalStates` run on nodes.

**Rejected.** A file of their own for the copies: release 0.4.0 must find those of a node without a lease in `final_states`. Appending to the earlier file: that release stops at its first supplementary entry.

**Wrong guess.** An earlier entry seemed needed only while the node has a state with its token. But an activation that has loaded its row and cannot write it has that state under its own token, so equal bytes count too.

**Cost.** If the disk lacks room for both, a stop removes earlier copies before it writes them again, so a SIGKILL in between loses those copies.
A node whose copies do not fit writes no `final_view`, and counts as failed in the survivors' proof. Its proven states continue; the others are offered to `onStateLoss`.
A stop that finds an earlier file reads it once more. No format changes.
