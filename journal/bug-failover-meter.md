# The failover meter joined faults

**Found by** independent model-run tests: a passing run with half-working hosts reported a failover of 224 s, and fleet runs had figures that spanned two faults.

## Causes

The figure was the last unanswered call of any name minus the start of the fault.

| Case | Was | Now |
|---|---|---|
| A lossy host answers for 43 s, fails for 2 s and is evicted (scripted) | From the start of the loss | 2.9 s: each name's gap begins with its own series of failures, or when its host went down |
| A name is not called between its failover and the next crash (scripted) | One failover across both | 3.95 s each: failures after a further loss count for it, unless the name was failing up to it |
| Another fault begins within 2 s of a pause (generated, seed 7) | One loss, dated from the other fault | Two, each from its own start |

The last was found only by `FailoverFigureTest`, which compares each figure with the gaps between the replies in the trace, to 0.6 s. It passed seeds 1 to 32, and keeps eight.
The run of 224 s was not repeated.

**Wrong guess.** That test first counted from reply to reply, and found 14.4 s where the meter had 7.5 and 8.9 s. It now ends a gap when the name starts on another faulty host, as the meter does,
and then agrees. So a client can wait longer than any one figure.

S9's verdict still counts from the crash. It moved to `FailoverChecker`, and the figure to `FailoverGaps`.

## The two exemptions that 0.2.0 lacked

Both stay, because each [accepts only histories that keep the promise](bug-checkers-weaker-than-release.md#histories-that-020-rejected-and-that-keep-the-promise), and has tests of its limits.
A late answer behind a later fault now rests on the call's recorded primary, and is inconclusive without it. A message lost at its sender's route still infers the route's generation from the views.

## Cost

One entry for each name that has failed in the last 5 s.
