# K41: a slow link starved events, or never got a message

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** While watches saturated a link, the client got no event and no presence update. At 64 kbit/s, two events of 15,000 bytes made it reconnect without end.

**Causes.** When the socket became writable, the waiting updates filled it in the same call, and subscriptions and presence look for room in later tasks. And `BinaryWriter` ended a message only after it had reached 16 KiB, so one could have almost 32 KiB, whose transfer the client took for silence.

**Fix.** Before the updates, the blocked channels get their turn. Presence sends at once. The subscriptions may send 16 KiB on a full socket (first as a deficit round robin; see bug-subscriptions-delay-replies.md). A frame that would take a message past 16 KiB begins the next one. Both are changes of the gateway, so they apply to every client, also those of 0.4.0.

**Tests.** `SlowLinkTest`; `TestBinarySocket` checks the length of every message in the module's tests. The conformance suite has "gets long events on a link of 64 kbit/s".

**Cost.** A subscription that catches up takes up to 40% of a saturated link. A frame that does not fit is encoded twice.
