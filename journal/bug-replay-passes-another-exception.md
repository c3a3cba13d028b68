# `replay --app` passed another exception of the same class

**Found by** an independent model-run test of the operator's tools.

## Symptom

The recorded exception was "stock is negative", and the replayed jar threw "price is missing" from another method. The replay printed PASS, and showed only the latter.

## Cause

Only the classes were compared.

## Fix

Another message or throwing method is inconclusive, and a note shows the recorded one. Identity hashes, the numbers of lambdas and the order of words are ignored, and so are exceptions without frames and an exhausted stack or heap. An independent model-run test showed that the first fix, without the last three, made replays of the recorded jar inconclusive. The texts of `reply.fail` and `reply.refuse` are not recorded, and so not compared.

## Test

`ActorComparisonTest.anotherExceptionOfTheRecordedClassIsInconclusive`.

## Cost

A message with a time or a random value from outside the context makes its replay inconclusive.
