# K83: `close` lost a burst of tells

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** Of 1,000 tells before a `close`, 364 to 743 were neither handled nor reported.

**Cause.** A binary tell counted against `gateway.max_pending_requests` until the data loop had accepted it, so one socket read exceeded the limit. A closing client ignored the refusals.

**Fix.** A tell in the node's task queue no longer counts, as over JSON; the rate and that queue bound it. Tells that wait for a hook still count. All four clients keep their pending tells during the close, and report refusals until `GOODBYE`.

**Test.** `TellDeliveryTest`, and the conformance rule "reports the tells that are refused while it closes".

**Cost.** C#'s `Pump` takes a lock, because `CloseAsync` pumps once more: in the caller's synchronization context, or without one on the thread that completes the close. A custom `ISocket` that discards messages after `CloseAsync` works, but reports no such refusal.

**Rejected.** A limit in `WELCOME` with a queue in the client would not help the released clients.
