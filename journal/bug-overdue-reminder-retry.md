# An overdue reminder that threw was repeated late (F71)

**Found by** an independent model-run test of the store: a reminder that was 20 s overdue was repeated after 20.5 s, not 0.5 s.

**Cause.** `Reminders.postpone` doubled the delay by counting from the due time.

**Fix.** It counts from the first failure, which is stored as a middle entry of the reminder. Release 0.2.0 keeps the first and the last
entry of a name, so it reads the new form, and its own form reads as a first failure at the due time.

**Tests.** `DurableStartTest.repeatsAnOverdueReminderAfterHalfASecondAndThenDoubles`, and `RemindersTest` for the bytes of 0.2.0.

**Cost.** One more name and time in the checkpoint while a reminder fails.
