# K10: a saved reminder did not fire after a greater loss

**Found by** independent, model-run tests.

**How it showed.** A replicated actor saved a reminder, and all nodes crashed. Its kind accepted the loss, but the reminder fired only after a message.

**Cause.** An open row's wake-up left the reminders out, because a running actor fires them itself. That fails once no copy is left. Opening a row also removed the wake-up of an older reminder.

**Fix.** `RowWakeUp.derive` (see [K9](bug-k09-restart-erased.md)) gives open rows the wake-up of their reminders too. Two things follow from that:

- A running actor fires or cancels a reminder without writing its row, whose wake-up would stay due for ever. So the node writes the open row again a second after the saved reminder's time, at most every 10 s.
  The wake-up is not due before 12 s after the write, so that short reminders cause no polls.
- A due wake-up starts a refused name again and again, and a lookup during its load finds an owner. `cluster lost` would have omitted it, so it now counts an owner only once that has written the row.

**Rejected.** Postponing the wake-up while a lookup finds the actor, as for restarts, needs a change in every application's own `CheckpointStore`. Writing the row at each change of a reminder would make ticks depend on the database's rate.

**Tests.** The other tests of `ReplicatedWakeUpTest`.

**Cost.** One background write for each saved reminder that passes, at most one in 10 s for an actor. After a greater loss, a reminder fires 12 s after the row's last write at the earliest.
Each refused name with a due reminder costs a load every few seconds, until the operator decides.
