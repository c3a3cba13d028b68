# A durable actor wrote nothing during a backlog

**Found by** an independent model-run test of the core.

## Symptom

A durable actor persisted each of 2,000 one-way messages. It was killed after 12 s, and 1 of the 869 changes that were over 2 s old was restored. No caller had had a confirmation.

## Cause

The outcome of the first write waited behind the backlog, and the next write starts only after it.

## Fix

The outcomes and timers of the store go before waiting messages, in their own order. They already did so while the actor held its messages.

## Test

`DurableBacklogTest.writesWhileItWorksOffABacklog`.

## Cost

A busy actor writes more often. The outcomes of the application's own calls, and its timers, still wait their turn.
