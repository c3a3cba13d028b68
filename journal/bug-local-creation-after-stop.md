# `create(LOCAL)` reported a stopped actor as existing (F40)

**Found by** an independent model-run test of the actor runtime. A supervisor created each of 150 rooms again when its watch terminated, and got
`ALREADY_EXISTS` for about 90, which then stayed absent.

**Cause.** Watchers hear of an end at once, but the primary keeps the name until the actor's output is accepted. `LocalCreation` took every denial of
its claim for a running actor.

**Fix.** After a denial it looks the name up, which only a running activation answers, and claims again if that finds none.

**Test.** `EndedActivationTest.letsAWatcherCreateItsNameLocallyWhenTheWatchTerminates` fails without the fix. At first the original reproduction still
failed 4 of 6 runs, and its control 1 of 2. Where the refusals were counted before the stops, all were already there: placement had moved the rooms
and ended their watches (F39). Without placement, 3 of 3 runs passed.

**Cost.** A local creation of a name that exists takes one more round trip, and is `UNAVAILABLE` while that host does not answer.
