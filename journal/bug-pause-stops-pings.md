# After a gateway's pause, pings never resumed

**Finder.** An independent, model-run test of the fix for K45.

**How it showed.** After a pause of 2.4 s, 15 of 40 spectators were shown offline from 15 s on, and disconnected at 60 s. 0.4.0 disconnects them too.

**Cause.** The gateway pinged only within 3 s of its last read. A pause used up that time with no ping outstanding, so a passive client never sent again, and updates hid the silence from it.

**Fix.** At least one ping follows every read. Its `PONG` restarts the others. A client whose bytes do not arrive notices the silence as early as before.

**Test.** `PingAfterPauseTest`, which blocks the I/O thread for 3.5 s.
