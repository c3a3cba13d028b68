# A reminder never fired if `onStart` stopped (F17)

**Found by** an independent model-run test of the store. Actors stopped again in `onStart`, as the guide advises. 0 of 10 reminders fired,
and each actor was started once a second without end.

**Cause.** Only a timer fired reminders, and a stopping actor runs none. Its stop wrote the due wake-up again.

**Fix.** The reminders that are due when an activation starts run before its stop. An activation that was started early for a reminder,
and stops before it, writes its wake-up without the 3 s lead. Postponing the stop until the reminder was rejected, because it would
hold the actor's messages for up to 4 s.

**Tests.** `DurableStartTest.firesAReminderAlthoughOnStartStops` and `firesAReminderAlthoughTheFirstTimerStops`.

**Cost.** `onReminder` can run after `stop()` was called, and such a reminder is late by up to one poll, a second.
