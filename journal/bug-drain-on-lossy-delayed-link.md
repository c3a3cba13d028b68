# A drain on a delayed link with loss ends requests as `unknown`

**Found by** an independent model-run test of the core.

## Symptom

With 50 ms of delay, 0.5 to 2% loss and 10 MB of state on the node, one drain ended 4 to 418 of 4,200 requests as `unknown` (0.2.0: 482). No state or one-way message was lost.

## Cause

Read, not confirmed by a patch: `MovePacer` stops up to 4 MiB of states at once, whatever the link carries, and replies wait behind them.

## Fix

**None.** Bounding the states in transit by what had arrived in the last 500 ms, or twice the shortest move, was tried on the test's seed. With a floor of 256 KiB, 99 of 2,000 requests
ended as `unknown`, and the other cases of `DrainStateTest` passed. With 64 KiB, 12 did, all in the drain's first seconds. Replies and states share one stream, so a fix probably needs a priority
in the link. Neither variant was kept.

## Test

`DrainStateTest.endsNoRequestAsUnknownOnADelayedLinkWithLoss` is an expected failure.

## Cost

None.
