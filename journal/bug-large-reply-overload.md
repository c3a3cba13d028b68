# A host that was asked for too many large replies answered nothing (F58)

**Found by** an independent model-run test of the clients' history: 5 of 11 overloads at three times the network's capacity ended with no reply at all.

**Cause.** Admission refused only at 32 MiB of queued replies for a caller, which is several timeouts' worth. The link then carried only replies to
expired requests.

**Fix.** A request is refused while the link to its caller would delay the reply by over a quarter of its timeout.

**Test.** `LargeReplyOverloadTest`. With replies of 20, 80 and 400 KB, the host answers 92%, 93% and 96% of its nominal capacity, and 8%, 2% and 1%
without the fix. In the original reproduction, all five overloads got 57 of 58 replies a second, and no request ended as `unknown`.

**Cost.** Small requests of the same caller are refused too, about 42% of them in that reproduction.
