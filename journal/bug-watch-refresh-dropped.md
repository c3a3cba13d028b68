# A dropped request for the state left watchers without one

**Found by** an independent model-run test of the clients and connectors.

## Symptom

A gateway began to watch during a burst of 3 s. Its watchers got no state and no notice in the 20 s observed.

## Cause

The message of `allowWatch` was sent once, and the host dropped it as `OVERLOADED`.

## Fix

It is repeated after 1 s, and at doubling intervals, until an update arrives.

## Test

`WatchDeliveryTest.repeatsTheRequestForTheStateUntilAnUpdateArrives`.

## Cost

An actor that does not publish in response gets the message again.
