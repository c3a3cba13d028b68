# K91: an unsaved ban kept a joining gateway from serving

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** After one `Disconnect` during a database outage, a restarted gateway refused every player.

**Cause.** The replies to `Read` and `Confirm` waited behind the `persist`.

**Fix.** A revocation is applied and published at once, saved in the background, and answered when it is saved and confirmed. A crash can then lose versions that gateways and tickets have, so each activation that loads the list skips 2^28 versions.

**Test.** `RevocationOutageTest.letsAGatewayJoinWhileARevocationIsUnsaved` and `reusesNoVersionThatACrashHasLost`.

**Cost.** One write for each activation. An unanswered revocation can take effect, and be undone by a crash. A successor of release 0.4.0 skips no versions.

**Rejected.** Answering reads from the last saved list: a moved actor does not know which version that is.
