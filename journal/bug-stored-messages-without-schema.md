# Stored messages and replies had no schema

**Found by** an independent model-run test. After a full restart into a release that reordered `Amounts(coins, gems)`, an undelivered credit of 1,000 coins was applied as gems, and a repeated idempotency key answered with the two swapped.

**Cause.** Members compare their message types when they join, and a full restart leaves no member to compare with. Only the state was stored with its schema.

**Fix.** An outbox stores the schema of each message, once for each type, and the sessions store that of their replies.

- A restored sender knows only the name of its receiver's kind, so the receiver judges. A restored message travels with its schema, and one that would be misread is refused and kept, like one that cannot be decoded.
  Sending the schema with every message was rejected on paper, since the join has already compared the types of a running sender.
- A reply that would be misread is forgotten. Its key stays, so a repeat is `Unknown` and has no second effect.
  The first fix kept a reply with a component that the release lacked, under the new schema, and a third release misread that component. Such a reply is now forgotten too.

**Test.** `StoredMessageTest`. **Cost.** A write has the schema of the messages while one is undelivered, and that of the replies while an outcome is retained.
