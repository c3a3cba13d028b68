# K93: presence was late during a drain (partly fixed)

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** Friends were listed up to 3.1 s after they had connected.

**Cause.** A gateway ignored a new activation of a shard for 2 s, so that the other gateways could report to it.

**Fix.** It follows the new activation at once, and retains the predecessor's unreported players for those 2 s. A friend who disconnects just before a shard restarts can still stay listed for about 3 s; only moving the shard with its state would avoid that.

**Test.** `PresenceFeedTest`.

**Cost.** One copy of the shard for each activation.
