# A backlog of one-way messages kept requests out

**Found by** an independent model-run attempt to break [the fix of F59](bug-waiting-counts-as-overload.md). After one pause of 1.8 s, an actor at 90% load
refused requests for 22 s. Before that fix it did so for 2.8 s, and dropped 81 one-way messages.

**Cause.** Such an actor works off a tenth of a second each second. Requests were refused above 0.5 s of delay, which keeps the queue of an overload
short, but here shortened nothing.

**Fix.** If a backlog is shrinking and seven eighths of it are one-way messages, a request may wait for three quarters of its timeout.

**Limit.** A request must not overtake its sender's messages (S3), and a pause must drop none (S10). So none can be answered while the backlog exceeds
that wait, which after a pause of 2 s lasts over 5 s at loads above about 90%, and longer after a longer hold.

**Test.** `BacklogTest.answersWithin5SecondsAfterAPauseAt90PercentLoad`. The same load in bursts of 100 ms is an expected failure.
The original script needs idle cores. It failed in 3 of 3 runs on crowded
ones, where two also dropped one-way messages as an overload; the last refusals that were noted came after 9 and 17 s.

**Cost.** Such requests are answered after up to 1.5 s, in place of a quick refusal.
