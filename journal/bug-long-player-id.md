# A player id of over 255 UTF-8 bytes could not connect (part of F73)

**Found by** an independent model-run test of the JavaScript client. With `connectEachPlayer`, the hello of a player whose id had 100 CJK
characters was refused as `malformed`.

**Cause.** An id has up to 255 characters, and was used as an actor name, which has up to 255 bytes.

**Fix.** `Caller.getActorName` gives the id if it fits, and otherwise `~player-sha256-` and the id's SHA-256. An id that begins with that prefix is
hashed too, so that no player can choose the name of another's actor. Longer names were no option: their length is one byte on the wire.

**Test.** `PlayerIdTest`.

**Cost.** Such an actor cannot read the id from its name; the connect message can carry it. Tokens and clients must use the derived name.
