# A handled HTTP call was answered `refused` (F42)

**Found by** an independent model-run test of the JavaScript client.

## Symptom

A valid call was pipelined before an oversized one with `Expect: 100-continue`. The only response was the refusal.

## Cause

Netty's aggregator writes its response to an `Expect` header at once, past the queue of pipelined requests.

## Fix

The aggregator writes nothing. Both `100 Continue` and the refusal go through the queue. Other expectations are ignored, which RFC 9110 allows;
their 417 had the same fault.

## Test

`HttpApiTest.answersAHandledCallBeforeItRefusesAnOversizedOne`. It fails on the parent commit. The original reproduction passes.

## Cost

None.

## Follow-up

An independent model-run test of this fix found that a queued `100 Continue` counted against the limit of 32 pipelined requests. It no longer does:
`HttpApiTest.countsAPipelinedRequestOnceIfItExpectsAContinue`.
