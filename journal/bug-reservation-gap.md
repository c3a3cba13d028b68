# An older copy won while the newer one's reservation was replaced

**Found by** an independent, model-run test, under wire version 7.

**How it showed.** As in [the late holder's case](bug-late-holder-under-wire-6.md), with a link that passed 12 large datagrams a second.
Up to 8 of 1,173 actors answered 11 after a confirmed 111, without `STATE_LOST`.

**Cause.** A holder whose proof ends lowers its reservation's rank. It sent `Unreserve`, which withdraws all ranks of a token, and then `Reserve`.
If a datagram ended between them, the late holder's claim found no newer reservation. The model's reservations are atomic, so it could not show this.

**Fix.** One message, `LowerReservation`, withdraws only the higher ranks. Wire version 6 keeps the two messages; it has no survivors' proof.

**Rejected, by reading.** To keep the higher rank: a doubtful copy would then outrank an equal, proven one.

**Test.** `ReserverTest.keepsANameReservedAfterEachMessageThatLowersItsRank`.

**Cost.** One more message type in wire version 7.
