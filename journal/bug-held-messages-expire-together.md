# Held one-way messages expired with their name's oldest

**Found by** search seed 93000000109, in which a message was dropped 50 ms after it was accepted.

**Cause.** `RouteChanges` counted the attempts of a name, and at the 166th dropped every message that it held for that name.

| Option | Result |
|---|---|
| Each envelope's own count of attempts | Only the oldest message is sent while a name has no host, so the others would each wait another 20 s after it, and the last of a thousand for hours |
| A timestamp in each envelope or in the output log | Eight more bytes for every message, for a case that needs a 20 s outage |
| Drop by age alone | A message that has waited for a stalled member's flush would be dropped although its host now answers |
| **The name's attempts, and the message's age from its first id** | Chosen. Ids rise with time, so four samples a second bound each age from below |

**Test.** `RouterTest.dropsOnlyTheOneWayMessagesThatHaveThemselvesWaitedTooLong`, which dropped both messages before. The seed's schedule is now a regression test.

**Cost.** The count of attempts begins again with the next message, so a message can be held for up to about 45 s instead of 21 s. `routing.max_held_size` bounds the memory as before.
