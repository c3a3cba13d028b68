# A gateway read nothing from a slow watcher (F65)

**Found by** an independent model-run test of the JavaScript client.

## Symptom

A client on 4 Mbit/s watched an actor that published 40 KB at 30 Hz. All its calls ended as `unknown`, up to 25 s late.

## Cause

Reading followed the channel's writability. The callback for a writable channel wrote the next update, which made it unwritable before any read.

## Fix

`FrameWriter` stops the reading only when 32 KiB of responses have been written to a channel that was already unwritable. Updates never are.

## Test

`SlowClientTest.readsRequestsWhileUpdatesWaitForTheClient`. It fails on the parent commit. The original reproduction passes, with 40 of 40 calls answered.

## Cost

Up to 32 KiB more output per slow client.
