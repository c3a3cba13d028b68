# A player id of over 255 UTF-8 bytes cannot connect

**Found by** an independent model-run test of the JavaScript client. With `connectEachPlayer`, the hello of a player whose id has 100 CJK
characters is refused as `malformed`.

**Cause.** An id has up to 255 characters, and is used as an actor name, which has up to 255 bytes. A name's length is one byte on the wire.

**Failed attempt.** A longer id was mapped to `~player-sha256-` and its SHA-256. An independent model-run test of that change then chose this name as another
player's id. A token that names `player/` and the id reached the first player's actor, and a 0.2.0 gateway sent it the second player's connect messages.

Refusing ids with that prefix would close the first case only. Every valid name is also a valid id on a 0.2.0 gateway, so no derived name is safe during
an upgrade or after a rollback. Access to another player's actor is worse than a refused hello, so the change was undone.

**Test.** `PlayerIdTest.givesNoPlayerTheActorOfAnother` fails with the attempt.

**Fix, with wire version 6.** A name has up to 255 characters, as an id does. A length byte of zero, which no name had, announces a varint, so
every stored key reads as before and short names cost nothing. Under version 4 the router refuses a longer name as `MALFORMED`, so no 0.3.0 node
or store meets one; such a player connects, and the player's actor gets its messages from `cluster upgrade` on. `PlayerIdTest` and
`StreamOrderTest.sendsNoStampAndNoLongNameUntilTheUpgrade` cover both.
