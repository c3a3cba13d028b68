# Documents that contradicted each other or the requirements (F100)

**Found by** a model-run comparison of every promise in the documents. It listed 17 cases. No test can show them, and settling them changed no behaviour.

## Weaker than the original requirements

| Requirement | Result |
|---|---|
| Rerun the exact hour of drops, delays and splits | The control loops, which decide deaths and owners, rerun exactly from any recording. A derived scenario stays statistical. Exact actor traffic would need every message of 48 million a second, so it is recorded only on request. That is a choice of cost and privacy, not an impossibility |
| A lookup never returns a dead incarnation's address | No system can promise more than P4 does: the host may die while the answer is on its way, and the caller cannot tell that run from one in which it lives. A lookup is answered by the owner's host under its lease, so the incarnation was not yet replaced when it answered |
| A registration stays routable until its host is declared dead | No system can for a side without a quorum, if it also keeps one owner: that side cannot tell whether the other has declared the host dead. Nor can a host answer more than its capacity. A quarantined name has lost its activation or its host already |
| A restarted node has a higher incarnation | If no reachable node, disk or store remembers the previous number and wall clocks may be wrong, the first start and the restart have equal inputs. No system can order them. Where anything remembers, P3 applies in full |
| 15 s to detect a crash and 30 s to agree | The promises are unconditional, and each failure is a known issue with an expected failure. The report's `detection_max_s` leaves out an observer that is itself paused for over 2 s. A frozen process can mark nothing, although a shorter pause than 15 s would still allow it |

## Between documents

| Contradiction | Result |
|---|---|
| S6, and a drain that succeeds if `saveState` returns null | Null declares that the actor has no state to keep, so none is lost |
| A deploy loses no request, but some ended as `unknown` | Those are bugs (F61, F83). A drain that gives up on a reply fails with status 3 |
| "Handled or refused", and `unknown` | The README says that a failure can hide which happened, and the guarantees point to S3. A caller cannot tell a lost request from a lost reply |
| The README omitted the worse figures | It has them |
| A stuck parallel actor does not end its node, but nine do | The guide and the Javadoc name the limit |
| `tell` orders per node, or per parallel actor | The Javadoc now says what the guide says |
| S5 and tokens were unconditional | The assumptions name the database's durability, and the Javadoc names the conditions of P3 |
| A stop drops no message, but held ones can be dropped | The drops at a stop were bugs (F13, F15). A failed store is one of S10's reasons |
| An outcome by the deadline, but not for a suspended or stopped actor | The Javadoc separates the decision from its delivery. An actor without a lease must not run (S1) |
| Only `overloaded` is excused, but `quarantined` is too; default settings, but `available` is covered | S9's sentence is about overload, and S8's about a harmful actor. The page now says when `available` is covered |
| A watch never starts an actor, but `sendOnConnect` does | The guide names that exception |
| `MIGRATED` only in a drain | The Javadoc and the guide name placement too |
