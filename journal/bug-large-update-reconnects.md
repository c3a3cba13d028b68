# A long download made the JavaScript client reconnect without end (F66)

**Found by** an independent model-run test of the JavaScript client.

## Symptom

A state of 500 KB on 1 Mbit/s gave no update in 40 s, 11 disconnections, and 40 of 40 calls `unknown`.

## Cause

A browser reports only complete messages, so a download of over 3 s looked like a silent gateway. Each new connection began it again.

## Fix

The client asks for long messages in parts of 16 KiB, each of which shows progress. Results pass between the parts of an update. A longer silence
timeout was rejected, because it delays every real failover and only moves the limit. WebSocket fragments do not help: browsers hide them.

## Test

"stays connected and gets results while a long update arrives in parts" in the client's tests. It fails on the parent commit. The original reproduction passes,
with no disconnection and 40 of 40 calls answered. `SlowClientTest.sendsAResultBetweenThePartsOfALongUpdate` covers the gateway.

## Cost

An addition to the WebSocket protocol, which a client asks for in `hello`. Old clients and gateways work as before. A link must carry 16 KiB in 3 s.
