# A drain on a delayed link with loss ends requests as `unknown`

**Found by** an independent model-run test of the core.

## Symptom

With 50 ms of delay, 0.5 to 2% loss and 10 MB of state on the node, one drain ended 4 to 418 of 4,200 requests as `unknown` (0.2.0: 482). No state or one-way message was lost.

## Cause

Read, not confirmed by a patch: `MovePacer` stops up to 4 MiB of states at once, whatever the link carries, and replies wait behind them.

## Fix

**None.** Bounding the batch by the measured rate was not tried. On a link whose round trips exceed the rate's window it would stay at its floor, and a drain that times out loses states, which is worse.

## Test

`DrainStateTest.endsNoRequestAsUnknownOnADelayedLinkWithLoss` is an expected failure.

## Cost

None.
