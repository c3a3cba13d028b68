# A watch that moved could end too early, or follow the wrong actor

**Found by** independent model-run tests, once each: 150 watches ended in planned moves on saturated cores, and four attached to a new
activation without `onTerminated` during a split.

**Cause.** A watcher renewed a moving watch with an ordinary request, which subscribes to whichever activation has the name. Repeating it
for long would make a wrong attachment likelier, so it was repeated for only 2 s. The subscription that moves with the state also expired
after 5 s in the move's buffer.

**Fix.** From wire version 6 a renewal only confirms a subscription that has moved with the state. It is then safe to repeat until a host
answers. The moving subscription no longer expires. A longer limit alone was rejected unrun: it trades one fault for the other.

**Test.** `WatchAcrossMoveTest.followsAMoveThatTakesLongerThanSeveralRequestTimeouts`, which fails without the fix. The wrong attachment was
not reproduced: a simulated drain with a split at five different instants passed without the fix too, so that cause is only read.

**Cost.** One byte in a renewal. A watch whose actor is lost during a move ends only once the name answers again.
