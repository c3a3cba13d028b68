# A healthy member with a bare majority was evicted (F87)

**Found by** the seed search (11130234751).

**Symptom.** A member that reached exactly half of the 14 others, at a round trip of 240 ms, failed its trials and was evicted (S2).

**Cause.** The trials and the census drew their peers from one cycle. A census took six every 500 ms and the trials eight, together exactly one
pass. So the trials could get the same eight peers again and again, mostly unreachable ones. This was derived from the code, and the rates below agree with it.

**Fix.** `PeerCycle` keeps a cursor for each user. The sample for a joiner's entry test had the same flaw, and has its own too.

**Test.** `scenarios/regressions/biased-path-trials.yaml`, and `PeerCycleTest`. Of the schedule's seeds 7 to 306, 5 failed before and none after.

**Cost.** None.

## The other schedules of F87

| Schedule | Finding |
|---|---|
| `dense-448291-12` (S2), now `healthy-member-of-a-side-evicted` | On 0.2.0, which fails 3 of 9 seeds, the evicted node reaches 9 of 16 nodes, but only 6 of the 13 in its view: three have founded other sides after losing their disks, and a census does not know them. That rule is unchanged. None of 40 new seeds gets there now, as none of 400 did before |
| [51319400370](seed-51319400370.yaml) (P5) | None of 60 seeds fails, its own included; an earlier build failed 3 of 27. The change that ended it is not identified |
| 51320305589 (P5) | A fault of the schedule, see below |

In 51320305589 every disk is lost, so the cluster must wait for `cluster init`. The simulator runs a pass at one instant and releases its datagrams as
their CPU time elapses, even after a crash. A process that was 9,879 times slower thus kept answering for its old cluster for 20 s after its crash.
When the simulated operator looked, once, the nodes were trying to join that cluster and asked for no command. `late-datagrams-delay-init` has a higher floor and a second
`recover` step, after which the cluster converges. The original is `regressions/seed-51320305589.yaml`. The simulator is unchanged, because other schedules rely on such late datagrams.
