# K45: players who had left stayed online

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** After a gateway's SIGTERM, its players were listed for 15 s in 5 of 8 stops. A player who changed networks, resumed elsewhere and left was listed for 56 s.

**Causes.** `PresenceFeed` reported only on a timer, and a node without actors left before the next tick. And a silent connection counted until `gateway.idle_timeout`.

**Fix.** A drain and `Gateway.close` mark the sessions offline, and send a last, complete report. A connection that has been silent for three presence intervals (15 s) counts as offline until its next frame, like the players of a silent gateway. Where presence is exposed, an idle JSON connection therefore gets a ping about every 3 s instead of every 30 s.

**Rejected.** The client's own timeout of 3 s. On a slow link a `PING` waits behind the socket's buffer, 16 s for 128 KB at 64 kbit/s, so connected players would be shown offline.

**Tests.** `PresenceTest.unlistsThePlayersOfAGatewayThatStops`, `unlistsOnlyTheJsonClientThatAnswersNoPing` and `unlistsAPlayerWhileItsConnectionIsSilent`. Without the fix, the first failed for `close`; for a drain the timer won the race. The friends in that class now send `PONG`s, as clients must. Its test of a crashed gateway used `close` for the crash, and now sends one report itself.

**Remains.** A silent connection's repeats of `sendOnConnect` continue until `gateway.idle_timeout`, when its `sendOnDisconnect` follows.
