# A second server without the lost saves was accepted

**Found by** an independent model-run test of the operator's tools.

## Symptom

After a detected loss, the operator promoted a second standby that also lacked the saves. All nodes became ready, and 30 of 30 wallets answered with older states.

## Cause

A node forgot its saves as soon as it saw the mark, which is on one server only.

## Fix

It forgets them only when it sees a marked server without the mark, which is the operator's acceptance. The first fix knew a server by its address and timeline, and an independent model-run test put the second standby at the first one's address. It now goes by the server's start time.

The same test found that an acceptance then did not end the outage if a node had stopped meanwhile. The removal of earlier writers' rows had always failed on the mark's own guard, which the forgotten saves had hidden. It now runs without the guard.

## Test

`StoreRollbackTest.detectsTheLossAgainOnASecondStandby` and `waitsForNoOtherWriterOnceTheLossIsAccepted`.

## Cost

If the database restarts or fails over before a node has seen the acceptance, the operator must repeat it.
