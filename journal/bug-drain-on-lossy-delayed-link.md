# A drain on a delayed link with loss ended requests as `unknown`

**Found by** an independent model-run test of the core. With 50 ms of delay, 0.5 to 2% loss and 10 MB of state, one drain ended 4 to 418 of 4,200 requests as `unknown` (0.2.0: 482).

## Cause

A log of the links showed two. `MovePacer` stopped 4 MiB of states whenever less than 128 KiB were in transit, so 2.3 MB queued on a link whose window was 9 KB, and replies waited behind them.
And the window shrinks to 5 KB before `PathEstimator` accepts that a new delay is not its own queue. One state of 200 KB then takes 4 s.

## Options

Each cell is the most `unknown` outcomes of 2,000 requests in six seeds, with 2% loss, and the longest drain.

| Option | 200 states of 50 KB | 50 states of 200 KB |
|---|---|---|
| Before | 1,037; over 30 s | 764; over 30 s |
| Bound the states by those that arrived in 500 ms, with a floor of 64 KiB (one seed) | 12 | |
| Stop an actor only while its target's states fill less than two windows of that link | 0; 26 s | 56; 27 s |
| And send a state in parts if it would take over a quarter of the request timeout | 0; 20 s | 0; over 30 s in three seeds |
| **And send parts to each member at once** | 0; 16 s | 0; over 30 s in one seed |
| The same with a third of the timeout | 1; 30 s | 1; 22 s |
| The same with three windows | 0; 25 s | 0; 25 s. Without loss, the slowest request took 1.2 s instead of 0.8 |

The window replaced the pacer's own estimate of the rate. A priority in the link, which an earlier attempt had thought necessary, was not. Other traffic does not count against the two windows, because it could stall a drain.

## Result

Twelve new seeds each, in the simulator. A cell has the runs with an `unknown`, and the range of the drain's duration.

| States, delay and loss | Before | After |
|---|---|---|
| 200 of 50 KB, 50 ms, 2% | 12; 12 to 24 s | 0; 11 to 24 s |
| The same, 0.5% | 11; 8 to 21 s | 0; 9 to 18 s |
| The same, no loss | 1; 2.6 to 4.9 s | 0; 2.1 to 3.1 s |
| The same, 10 ms, 2% | 1; 2.7 to 6.4 s | 0; 2.5 to 6.6 s |
| 2,000 of 5 KB, 50 ms, 2% | 12; 11 to 22 s | 0; 10 to 17 s |
| 50 of 200 KB, 50 ms, 2% | 12; 15 s to over 30 s, twice | 0; 13 s to over 30 s, once |

Such a link still carries only about 0.5 MB a second, so a drain can exceed its timeout. The test is `DrainStateTest.endsNoRequestAsUnknownOnADelayedLinkWithLoss`.
