# K85: a subscription missed events without a gap

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** 17 of 20 clients that subscribed and then appended during a database outage got neither their event nor a gap.

**Cause.** The start was the log's end at the first successful read or the next pass, and the client's later requests passed it.

**Fix.** A subscriber takes the end of the live updates at once. Without those, `SubscriptionGate` holds the connection's later frames until the start is known, for up to 0.25 s or 256 KiB. A start that was passed, needed a repeated read or took over 1 s is a gap, unless the log never had an entry. The clients report a gap if a connection ends before the first `POSITION`.

**Test.** `SubscriptionStartTest`, `SubscriberGroupTest`, and the conformance rule "reports a gap if a connection ends before a subscription's first position".

**Cost.** Requests and inputs directly after a subscription wait for one read of the topic, and for its hook.

**Rejected.** Times in the log. Two machines cannot compare them exactly, so an event that precedes the subscription would be delivered, or cause a gap. An unrelated writer's event within the first round trip is concurrent, and may still precede the start.

## Later finds

An independent, model-run test found both, and `SubscriptionStartTest` shows them.

**Held tells were dropped** if the socket ended, because the close passed the gate. The gate now releases its frames on `LEAVE`, before the client's close frame, and when the socket ends.

**A slow hook hid a late start.** The 1 s began after the hook. `EventChannel` now counts it from the `SUBSCRIBE`.
