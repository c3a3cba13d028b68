# Ordinary file names, a refused `unwatch` and `moveNear` (part of F73)

**Found by** an independent model-run test of the JavaScript client.

## Symptom

- `logo@2x.png` and `main theme.mp3` gave 404, and a directory with a dot gave 200.
- A rate-limited client that cancelled and renewed a watch got no state.
- After one failed attempt, `moveNear` never tried that gateway again.
- From reading the code: over HTTP, `a%20b#c` reached the actor `a b`, and a name with U+FFFD was refused.

## Cause

Paths of files were not decoded and had a narrow alphabet, and names were decoded as a URI. The rate limit refused `unwatch`, so the old watch stayed.
The mark of a failed gateway had no expiry.

## Fix

One strict decoder serves names and files. The end of an existing watch does not count against the rate. The mark expires after 15 s.

## Test

`HttpApiTest.decodesEveryCharacterOfANameOrAFilePath`, `WebSocketTest.endsAWatchOfAClientThatIsAboveItsRate`, and "prefers a gateway again some time after
it failed" in the client's tests. All fail on the parent commit, and the original reproductions pass.

## Cost

Files below the static directory whose names have other characters are now served.
