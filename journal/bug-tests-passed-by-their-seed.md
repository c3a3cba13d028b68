# Two tests passed only by their seed (open)

Wire version 6 and the other changes of 0.4.0 shifted the simulator's timing, and two fixed-seed tests began to fail. Both were run on further seeds, on 0.3.0 and
on 14d1fb02. Neither is a regression: each bug was open, and its test hid that.

| Test | 0.3.0 | 14d1fb02 |
|---|---|---|
| `SlowMachineTest.answersMostOfItsCapacityInLargeRequests`: seeds of 16 with a share of 70% or less (S9) | 15; the lowest share is 59% | 14; the lowest is 57% |
| The schedule `seed-11130205498`: seeds of 200 that fail S7 | 2 | 2 |

The first row's runs omit the test's second kind, so their seed 1 is not the test's.

No fix was tried, and the causes are untraced. The first is now an expected failure over eight seeds with its limit unchanged, beside a test that detects a fall
below half. The schedule has moved, unchanged, from the regressions to the [open failures](open-failures/README.md).

`PartialFaultTest.evictsOnlyTheMinorityBehindASizeFilterInALargeView` failed on 8c46e0dd and passes on 14d1fb02, without a fix. It is [a third such test](bug-checkers-weaker-than-0.3.0.md#tests).
