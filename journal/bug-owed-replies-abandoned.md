# An actor that ended left its callers waiting

**Found by** an independent model-run test of the clients' history. A timer threw while its actor owed a reply, and the caller got no cause and waited for its
whole timeout. A durable actor with an idle timeout of 3 s passivated in the middle of a long poll of 5 s.

**Cause.** Open replies were only counted, and passivation did not consult that count.

**Fix.** The data loop keeps an `OwedReply` for each deferred request until its reply or timeout, and fails it at the actor's end. It is not an output of the
actor, so earlier recordings replay unchanged. A durable actor is not idle while a caller waits.

**Tests.** `OwedReplyTest` and `DeferredReplyTest`.

**Cost.** A timer and three small objects for each deferred reply, which was not measured.
