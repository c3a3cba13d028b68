# An old gateway served a stale state as the current one

**Found by** an independent model-run test of the clients. In a deploy, an actor published 20 states with a new enum constant. The clients of an
old node's gateway stayed attached at the state before, and a new watcher was given that state too.

**Cause.** `Watch.handleUpdate` skipped an update that it could not decode, and told the watcher nothing.

**Fix.** `Watcher.onMalformedUpdate` runs in place of `onUpdate`. The gateway then sends `detached`, also to new watchers, until it can decode an update.

**Rejected.** Ending the watch would report a running actor as terminated, and the gateway would renew it in a tight loop.

**Test.** `WatchDeliveryTest.detachesWatchersWhileItCannotDecodeTheState`.

**Cost.** One more default method in `Watcher`. Such clients still get the newer states only through another gateway, and a 0.2.0 gateway keeps the bug.
