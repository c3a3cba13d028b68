# The JavaScript client rounded large integers

**Found by** an independent model-run test of the clients and connectors.

## Symptom

An actor published the id 76561197960287931. The listener got 76561197960287940, and the actor handled that other id when it was sent back.
A `bigint` in a body threw.

## Cause

The client used `JSON.parse` and `JSON.stringify`, which know only doubles.

## Fix

`json.js` reads an integer beyond 2^53 as a `bigint`, and writes a `bigint` as a number. The gateway serves the client to browsers as plain modules, so it
cannot depend on a JSON library.

## Test

"sends and receives integers beyond 2^53 exactly" in `client.test.js` fails on the parent commit.

## Cost

One regular expression runs over each received message, and a replacer over each sent one. Code that mixes such a value with numbers must convert it.
