# A backlog of one-way messages kept requests out

**Found by** an independent model-run attempt to break [the fix of F59](bug-waiting-counts-as-overload.md). After one pause of 1.8 s, an actor at 90% load
refused requests for 22 s. Before that fix it did so for 2.8 s, and dropped 81 one-way messages.

**Cause.** Such an actor works off a tenth of a second each second. Requests were refused above 0.5 s of delay, and after the first refusal above 62 ms. That keeps the queue of an overload
short, but here shortened nothing.

**Fix.** If seven eighths of a backlog are one-way messages, and those are not being dropped, a request may wait for three quarters of its timeout. Admitting one also ends the lower limit.

**First attempt.** It also required the backlog to be below its peak. Near its end the backlog's trend is discarded and begins anew, so requests were refused again until the mailbox was empty.
The last failure after a pause of 1.8 s, in the simulator:

| Load | Bursts every | First attempt | Now |
|---|---|---|---|
| 80% | 100 ms | 7.2 s | 1.9 s |
| 80% | 500 ms | 7.5 s | 3.2 s |
| 90% | 20 ms | 16.0 s | 2.8 s |
| 90% | 100 ms | 16.4 s | 3.6 s |
| 90% | 500 ms | 16.6 s | 7.2 s |
| 95% | 100 ms | 35.2 s | 7.7 s |
| 98% | 100 ms | 21.0 s | 21.0 s |

**Open.** A request must not overtake its sender's messages (S3), and a pause must drop none (S10). So none is answered while the backlog exceeds
that wait, which explains the rows above 5 s. The requests of other senders could overtake the backlog; that was not tried.

**Tests.** `BacklogTest.answersWithin5SecondsAfterAPause...`. The one at 95% is an expected failure.
The original script needs idle cores. It failed the first attempt in 3 of 3 runs on crowded ones, and was not rerun since.

**Cost.** Such requests are answered after up to 1.5 s, in place of a quick refusal.
