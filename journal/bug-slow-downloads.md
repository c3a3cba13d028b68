# Slow downloads cut off other clients' (F44)

**Found by** an independent model-run test of the gateway.

## Symptom

While 100 clients slowly fetched a file of 15 MiB, every other download ended short, with status 200. So did any download of over 60 s.

## Cause

Netty copied each whole body into direct memory, until that ran out. Only requests extended the idle timeout.

## Fix

A body of over 16 KiB is written in chunks, each after the previous one has reached the socket. Each chunk extends the timeout, and a failed write is
logged. This covers large replies too.

## Test

`SlowClientTest.completesADownloadThatTakesLongerThanTheIdleTimeout`. It fails on the parent commit. The original reproduction passes. Only that covers the direct memory.

## Cost

One write per 16 KiB of a large response. Not timed.

## Follow-up

Each chunk first had a task of its own. An independent model-run test found that a client which half-closed then got one chunk only. Chunks now follow at once
while the socket takes them.
