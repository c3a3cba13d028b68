# Idle members behind a size filter left one after another (F88)

**Found by** the generator of partial faults, and by `SeedRangeTest`.

**How it showed.** 56 of 140 members received only small datagrams. A name moved from one of them to the next, and was unreachable for over 15 s (S7). Even if all had traffic, the last stayed for 16 s in 1 of 40 runs.

**Causes.** Only a lost ping or a stalled link starts a census, and small pings pass. A periodic trial finds nothing while 40% of the peers answer.
A census's sample of six also passes by chance, or ends before a trial has made its pings full-size, and then needs another symptom.

**Fix.** A census that finds a size filter tells each peer with a small probe. The receiver starts a full-size census, at most once in `membership.path_check_period`, and tells nobody else.
Such a census skips the first sample, and passes only with a quorum or a lead of three standard deviations. Views of up to 128 members now test for the filter too.

| Option | Assessment, by reasoning |
|---|---|
| More trials while idle | They cost every healthy cluster, and pass behind this filter |
| Test after each eviction | Two evictions in a row take about 15 s |
| Take any full-size census ping as the notice | Under random loss, each census would start more than one other |

**Wrong guess.** The first version also counted the answers to small pings from before the test. At round trips of 700 ms, members then reported filters without any (`takesNoSlowLossyPathForASizeFilter`).

**Tests.** `PartialFaultTest.evictsTheIdleMembersBehindASizeFilterToo`; the schedule `idle-minority-behind-size-filter`, whose failover now takes 8.6 s; and the 592 runs of `SeedRangeTest.evictsOnlyTheMinorityBehindASizeFilterInALargeView`.

**Cost.** While a filter lasts, each member sends at least 32 full-size pings every 10 s, and more the nearer it is to one half. The notice needs wire version 7.
