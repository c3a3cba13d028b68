# The store left auto-commit on in the application's pool

**Found by** an independent model-run test of the connectors. Release 0.2.0 has it too.

**Symptom.** The application shared a Tomcat JDBC pool with `defaultAutoCommit=false` with the store. 50 of its 50 rolled-back insertions were committed.

**Cause.** `Database.executeOn` set the mode and did not restore it. HikariCP resets it, and that pool does not. The only other property that the
store changes, the network timeout, was restored already.

**Fix.** The mode is restored after each operation.

**Test.** `PostgresStoreTest.leavesAutoCommitOffInAPoolThatDoesNotResetIt`.

**Cost.** Not measured; the driver changes the mode without a round trip.
