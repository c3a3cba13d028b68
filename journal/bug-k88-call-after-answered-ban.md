# K88: a call was handled after the ban was answered

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** A busy gateway handled 63 to 108 of 300 calls that were sent after the answer.

**Cause.** The gateway confirmed a version once it had queued the disconnection, and an I/O thread reads its sockets before it runs its tasks.

**Fix.** `RevocationFeed` tracks those tasks, and `RevocationFollower` confirms only the versions whose tasks have run.

**Test.** `RevocationTest.answersOnlyOnceTheIoThreadHasEndedTheConnection`.

**Cost.** The answer for a connected player waits for that I/O thread, and about 1 ms more.
