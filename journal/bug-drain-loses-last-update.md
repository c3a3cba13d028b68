# A gateway's drain lost an activation's last update

**Found by** an independent model-run test of the clients.

## Symptom

- A client with a call of 1.8 s pending got no update during that time, and so missed a match's result. 0.2.0 did not have this.
- A result of 600 KB was half sent on a slow downlink when the drain began, and never completed.

## Cause

The drain ended all watches at once in order to send the disconnect messages early, but kept the WebSocket open for the pending requests.
The close frame passed the remaining parts of an update.

## Fix

A drain ends only the presences. Before it closes, the gateway writes the waiting messages of ended activations, and the close frame follows them.
The unfinished update of a running actor is still abandoned: the next gateway has a newer one, and requests get no answer during the wait.

## Test

`WebSocketTest.sendsUpdatesWhileADrainWaitsForAPendingRequest` and `SlowClientTest.completesTheLastUpdateOfAnActivationBeforeItCloses`.

## Cost

The first version delayed such a client's failover; see `bug-deferred-close-unknown.md`. An actor that ends while a client is between two gateways still gives it no last update.
