# An actor that always throws stopped `cluster restart`

**Found by** the [release checks](release-checks.md), whose rollback stopped at an actor with a reminder that always throws.

**Cause.** The command tolerates only what the running processes have seen. Such an actor fails once a minute, and a restart resets the counts, so a rollback soon after a deploy took the exception for new.
Reading that code showed a second case: one actor whose start always fails is on no median member, so its first failure on a restarted node stopped every restart.

**Fix.** A stopping node writes the origins of its exceptions and the names of its failed starts to `recent_failures`, and its next processes report them for ten minutes.
A restarted node is healthy if at most three actors repeat only known failures. The order of a rollback still counts them, so that the failing node goes first.

**Rejected.** Tolerating any three failing actors would pass a release that breaks a kind with one actor. The reminder's stored count of attempts would not cover durable messages or starts.

**A regression,** found by an independent, model-run test: the file had no application version. After a rollback, the failures of the refused release counted as usual, and its second
deploy reached all nodes with status 0. A process now reports only the entries of its own version.
A second test repeated the deploy without a rollback, and the refused node's own failures excused it. The command now tolerates only those of the version that most members run, and none without versions.

**Tests.** The two new cases of `HealthWatchTest`, and `FailureMonitorTest`.

**Cost and limits.** An application without a version has no history. A process that is killed, or of release 0.4.0, writes no file,
and an actor's very first failure on a restarted node looks like a faulty release.
