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

**Reused versions.** A successor of 0.4.0 continues from the stored version, so it reused unsaved ones, and gateways skipped an answered ban. The stored version is now an upper bound on the published ones, which only a `persist` raises, by 2^20 (`RevocationVersionTest`). The format is unchanged.

The first fix raised that bound after a move with a background write, and published above the stored one meanwhile. If the write failed until the new host crashed, a successor of 0.4.0 still reused versions.
A moved activation now raises the bound once a write has succeeded. Until then requests wait, and are refused as `UNAVAILABLE` if it fails; a one-way message persists at once, since nobody repeats it.
So after a move within an outage, a revocation takes effect only when the store returns, and a one-way one keeps joining gateways waiting until then. An actor cannot read the wire version, so this cost stays after `cluster upgrade`.

**A restored ban.** A crash lost an unsaved `LiftBan`, and the ban returned below the gateway's applied version. Whenever a gateway replaces its list, it now disconnects every player with an active ban, whatever the versions (`RevocationRestoreTest`).
