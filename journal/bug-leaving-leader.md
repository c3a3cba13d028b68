# A leader that had stopped routing could not leave

**Found by** the seed search (79500000303, P4). The schedule's read-only disk played no part.

**Symptom.** A draining node refused all its calls for 16 s. The only other member then stopped its actors, because no node could take them.

**Cause.** The oldest member had no actors left and had stopped routing. Before its removal, the other member began to drain too, which made the oldest the first rank
again. A leader never proposes its own removal, so it waited for the other member, which waited 15 s for a node to move its actors to.

**Fix.** A member that waits for its removal yields the role, and the members of a draining leader that yields campaign. One of them removes it, so it can restart and take the actors.

**Tests.** `JoinTest.removesALeaderThatLeavesWhileAllOtherMembersDrain`, and the schedule in `scenarios/regressions`. Of 60 seeds, all failed before and none does now.

**Cost.** One more change of leader in such a stop. A 0.2.0 member does not campaign, so the wait remains if no other member has this release.
