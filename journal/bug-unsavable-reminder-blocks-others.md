# A reminder whose state could not be saved blocked all later ones

**Found by** an independent model-run test of the operator's tools. A reminder persisted a state that was too large or could not be encoded. It ran 75
times in 30 s, and 0 of 5 later reminders fired.

**Cause.** The state was encoded after the code that takes back a failed reminder. So the actor failed without postponing it, and each successor
began with the same one.

**Fix.** The state is encoded, and its size checked, as a part of the callback.

**Test.** `DurableExceptionTest.postponesAReminderWhoseStateCannotBeSaved`.

**Cost.** That of [encoding after each callback](bug-exception-takes-back-persisted-changes.md).
