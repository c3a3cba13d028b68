# A drain shut actors down although a host had joined

**Found by** the seed search (74000000110, S6). A store stall kept drains from finishing until every member was draining. A node then restarted, and other nodes still shut actors down over a second later.

**Cause.** A drain chooses between a move and a shutdown when it asks an actor to stop, and a busy actor can take seconds to answer.

**Fix.** A view with a member that does not drain withdraws the pending shutdowns, and the drain asks again.

**Test.** `scenarios/regressions/seed-74000000110.yaml`. Of six consecutive seeds, two failed before and none does now.

**Cost.** None measured.
