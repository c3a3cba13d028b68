# `close()` discarded one-way messages on Node.js

**Found by** an independent model-run test of the clients.

## Symptom

With `ws` and a watch, 27 of 400 single messages and 1,362 of 8,000 in bursts were lost without a report, if `close()` followed at once.

## Cause

The client destroyed its socket, and unread updates made that a reset.

## Fix

A connection that has sent a one-way message closes with the handshake. It is destroyed after `silenceTimeoutMillis`.

## Test

`client.test.js`, "closes with a handshake, so that no reset discards its one-way messages".

## Cost

A silent gateway keeps the process alive for up to 3 s after `close()`.
