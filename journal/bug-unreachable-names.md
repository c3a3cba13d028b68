# Names stay unreachable behind delays and slow hosts (F88)

The seed search and the generators of [marginal members](marginal-members.md) and [merging sides](merging-sides.md) found 14 schedules in
which a name did not answer for over 15 s, although a quorum was well connected (S7). The gap in the large census was read from the code.
Traces of verdicts, leaders and ballots showed seven causes.

## Causes and fixes

Failures of `search FILE --own-faults` on 60 seeds from 76000001000. The fixes were made on other seeds, except the second one of the second row.

| Cause | Fix | Schedule | Before | After |
|---|---|---|---|---|
| A member dated its quorum from its own renewal. Behind 2.7 s of delay the quorum always seemed lost, which ended each census | A census runs while acks report a quorum | 11130216058 | 60 | 0 |
| A better ranked member took the role in the middle of an eviction, which then began again | It yields while its leader reports an overdue member, and for 10 s after it has lost the role with its quorum | `dense-722656`, 11130205498 | 1, 1 | 0, 0 |
| A lease relay delivered renewals at once and acks after 8 s. The member had no lease, and the leader saw no reason to evict it or to try another relay | A member ignores a stale relayed poll, and drops a relay without timely acks | 11130201882 | 35 | 0 |
| A starved host admitted almost nothing, and so kept its input just under the 1.5 s that count as progress | The limit is 250 ms while it admits under 1% and reads under 500 datagrams a second | 51320105770, 11100204989, 11100204523 | 23, 10, 5 | 0, 0, 0 |
| Under `available`, late renewals of impaired members made every leader yield, and three serving members could not evict three impaired ones | Impaired members count as no bad path, and two or more serving members win a tie | `dense-723132`, `dense-711800` | 39, 0 | 0, 0 |
| Two joiners answered each other's entry tests for a view whose only member was 2.4 s away. It admitted and evicted them in turn | The test passes only while a member's answer is timely | `dense-620811-3` | 12 | 0 |
| Above 128 members a census used only small pings, so a minority behind a size filter was never evicted | Its sample sends both sizes, and 16 small answers in a row make the rest full-size | `PartialFaultTest` | 2 of 2 | 0 |

The rare schedules also failed on 40 seeds from 76000000000: `dense-722656` twice, and 11130205498 and `dense-711800` once each. Such counts
prove little by themselves. With a delay that begins 7 to 9 s after a pause of most members, the eviction took up to 9.7 s, and now 7.1 s.

The traces of 11130201882 showed one more fault. A data link left its relay for any confirmation of the direct path, even one that was 8 s
late, and stalled again. A path test now carries a timestamp in its padding. A 0.2.0 node answers with zeros, which count as timely, as before.

The search of these fixes found seed 76000101394, which also fails without them. Two nodes with a blocked data port took 12 and 18 s to notice
it, because each ack that a relay produced restarted their timeout. Only direct round trips count now, and both notice it within 5.5 s. Of 20 further seeds, 16 failed before and 1 fails
now; that one was not examined.

## Tests

Nine schedules moved unchanged to `scenarios/regressions`. `dense-620811-3`, `dense-722656` and 11130205498 already passed with their own seeds.
`PartialFaultTest`, `LinkRecoveryTest.keepsItsRelayUntilTheDirectPathIsTimely` and `ProgressReporterTest` test the mechanisms.

For S2, a temporary generator drew 4,000 schedules with overlapping partial faults, half of them under `available`, and 300 with slow hosts.
None had a violation, before or after the first version of these fixes.

## What did not work

- The timestamp alone left 11130201882 at 28 of 40 failures. Ignoring stale polls left 1 of 40, in which the relay had been adopted before its fault.
- Deferring only the campaign of a better rank left 11130205498 at 3 of 60. A member that was still an issuer needed no campaign.
- Letting a lone joiner found a side beside a view that does not work changed no measured case, and was removed.

## Cost

- A host that is hundreds of times slower, and a minority behind a long delay, are evicted where they used to stay. Their plain actors lose their state.
- A large census with a lost full-size trial sends up to 6 full-size pings per tick, and 32 behind a size filter.
- `available-deaf-leader-of-two` fails S7 in 5 of 60 seeds, and in 1 of 60 without these fixes. Whether they cause that was not determined.

## What is left

The [open failures](open-failures/README.md) have the schedules and their rates.

- Behind 1.4 s of jitter, or 45% bursty loss, a member passes as many trials as the worst healthy one, or nearly. One sum over all peers cannot tell them apart.
- Slow hosts that are idle notice their fault only when they get a name, so they fail one after another. [Filtered ones](bug-idle-members-behind-size-filter.md) no longer do.
- Under `available`, a path that impairs both of two members evicts neither. A joiner that two sides admit leaves a generation that must be evicted (`split-views-under-jitter`).
- Each new fault can delay the view that the last one needs.
- By calculation, a full-size census takes 8 s at 500 members and 19 s at 1,200.

## Follow-up

Two regression schedules failed after these fixes were merged with others. In `seed-76000101394` a ballot stalled for 7 s, probably behind the backoff of
preemptions that had long ended, so a leader now resets it.

`available-deaf-leader-of-two` fails its own seed and 5 of 60 others, against 1 of 60 before these fixes, so it may be their regression. Repeating a joiner's entry test
after half of the view was removed made its own seed pass, but left that rate, and was undone. [A side of two](bug-side-of-two.md) has the causes.

## Pauses beside blocked data ports

In search seed 80000010779, five members report their blocked data port after 6 s. The leader pauses in the middle of their eviction, and three of the five pause for 1.6 s themselves.
After such a pause a member has no fresh quorum, so its next failed round of probes counts as a success and withdraws the report. It needs 4 s to repeat it. The first view
evicts only two, and their names start again only once the ports are open.

**Failed attempt.** Keeping the report through such a round removed the withdrawals, and lowered the failures from 8 to 3 of 20 seeds. The schedule's own seed still failed, with 11 violations in place of 2, so it was undone.
