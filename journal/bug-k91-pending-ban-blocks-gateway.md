# K91: an unsaved ban kept a joining gateway from serving

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** After one `Disconnect` during a database outage, a restarted gateway refused every player.

**Cause.** The replies to `Read` and `Confirm` waited behind the `persist`.

**Fix.** A revocation is applied and published at once, saved in the background, and answered when it is saved and confirmed. A crash can then lose versions that gateways and tickets have, so each activation that loads the list skips 2^28 versions.

**Test.** `RevocationOutageTest.letsAGatewayJoinWhileARevocationIsUnsaved` and `reusesNoVersionThatACrashHasLost`.

**Cost.** One write for each activation. An unanswered revocation can take effect, and be undone by a crash.

**Rejected.** Answering reads from the last saved list: a moved actor does not know which version that is.

## Two regressions of this fix

An independent, model-run test found both. In each, a banned player's connection continued.

**Reused versions.** A successor of 0.4.0 continues from the stored version, so it reused unsaved ones, and gateways skipped an answered ban. The stored version is now 2^20 above the published one, and each activation starts from the stored one (`RevocationVersionTest`). The format is unchanged. A move now costs one background write too. If that write fails until the new host crashes, a successor of 0.4.0 can still reuse versions; a new gateway then enforces bans by the next rule, and one of 0.4.0 does not.

**A restored ban.** A crash lost an unsaved `LiftBan`, and the ban returned below the gateway's applied version. Whenever a gateway replaces its list, it now disconnects every player with an active ban, whatever the versions (`RevocationRestoreTest`).
