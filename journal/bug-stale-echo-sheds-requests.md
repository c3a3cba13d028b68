# An idle node refused requests ten seconds after a network fault (F88, seed 51319704399)

**Found by** the seed search (S9). Ten seconds after a bandwidth limit had ended, one of 41 lightly loaded nodes refused its requests to all hosts as `overloaded` for over a second.

**Cause.** A peer echoes the timestamp of the last datagram that it received. On a rarely used link that datagram can date from the fault, so the next round trip includes its old delay.
The network's admit share took such samples for a present queue.

**Fix.** That share ignores the samples of a link that holds no data and has had no ack for a second.

**Test.** `scenarios/regressions/seed-51319704399.yaml`. Three of its first 40 seeds failed before, and none of 200 does now.

**Cost.** None measured. A queue shows one round trip later on an idle link.
