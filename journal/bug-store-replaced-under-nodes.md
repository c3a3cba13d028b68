# Running nodes went on with another store (F8)

**Found by** an independent model-run test of the store. PostgreSQL restarted without its volume, and one restarted node created new tables.
The others answered 30 of 30 calls from empty state, and those confirmed saves were gone when the volume returned.

**Cause.** `Database` read the id once per process. Similarly, SQLite goes on committing to a file that was deleted or replaced.

**Fix.** On PostgreSQL, a guard statement in the same round trip and transaction as each statement aborts it unless the id is the expected
one. A check per connection would not do behind a pooler. On SQLite, each operation reads the id first, and compares the file's inode before
and after. `StoreVerifier` then reports both ids.

The node stays up and unready rather than draining. All nodes see the replacement together, so draining would end every actor in memory,
and the writes that wait for the right database.

**Test.** `StoreIdentityTest`.

**Cost.** One index lookup per statement.
