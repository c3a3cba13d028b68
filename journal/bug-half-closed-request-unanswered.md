# A half-closed HTTP connection got no response

**Found by** an independent model-run test of the clients.

## Symptom

A client that shut down its output after its request, as `nc -N` does, got no response, although the call was handled.

## Cause

Netty closes a channel at the end of its input, unless told otherwise.

## Fix

An HTTP connection closes after the responses to its complete requests. A WebSocket still closes at once.

## Test

`HttpApiTest.answersAClientThatHasShutDownItsOutput`.

## Cost

A client that has closed fully counts towards the connection limit until its call ends.
