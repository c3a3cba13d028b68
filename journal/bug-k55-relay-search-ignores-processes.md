# K55: the search for a relay tries the cores of the two ends

**Found by** an independent, model-run test. After the link between two hosts of 32 cores failed, 4 to 20 of 160 names gave no reply for up to 47 s, although a third host reached both.

**Cause.** Only the paths to voters are tested, so two members are only known to have a *voter* in common. But a stalled link tried all slots, one a second, and 62 of the 63 shared the fault.
The helpers of indirect probes and the relays of the leader's polls were chosen in the same way.

**Fix.** All three prefer a voter on a third machine (`View.isPreferredRelay`). Every fourth attempt of a link, and one helper, still go to the other members: a firewall may block single ports, and a cluster may have one machine.
The cores of a process do not share a relay, because each now finds it at its first attempt.

**Tests.** `LinkRecoveryTest.triesARelayOnAThirdMachineFirst` failed for all three seeds. The helpers and the polls have no test of their own.
On real processes with 32, 32 and 1 cores, all 16,029 calls were answered, and the longest gap was 1.1 s (one run).

**Cost.** Up to twice the relayed polls, while a member is overdue and some members are no voters.

**Wrong guess.** A simulated scenario of the same shape passed on the old build, with nearly the same counts.
