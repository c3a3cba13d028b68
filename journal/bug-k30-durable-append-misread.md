# A durable append was misread after a type change (K30)

**Found by** an independent, model-run test on real processes. An append of 500 coins waited in an outbox during a full stop. The next release swapped two components, and the subscriber got 500 gems.

**Cause.** `Append` had only the event's bytes, and the host recorded its own schema for them. So in a rolling deploy an old host also recorded its schema for a new release's events,
and a release that reused the position of a rolled-back component read `keys=7` as `debt=7`.

**Fix.**

- `Append` has its writer's schema, and the log records that one. The message codec refuses a conflict, so the message is `MALFORMED` and a durable one is kept.
- A page lists the schemas of its entries other than the host's, and the reader's codec checks them. Without that, a new gateway misread the events of an earlier release that only the old host could read.
- The log has each schema once. With one entry for each change of writer, two alternating releases would have added a schema for each event, outside the retention.

Both components are appended, so release 0.4.0 ignores them, and they need no wire version. An append that 0.4.0 has written has no schema, and still gets the host's.

**Rejected.** The event's schema as a part of the outbox's schema costs no byte on the wire, but leaves the host of a rolling deploy without it.

**Tests.** `TopicDeployTest.keepsADurableAppendThatAReleaseWouldMisread`, `recordsTheSchemaOfTheSenderInsteadOfTheHosts` and `refusesAPageThatOnlyItsHostCanRead` fail without the fix.
`EventLogTest` reads a log, an append and a page that release 0.4.0 has written.

**Cost.** Each transmitted append grows by its schema: 24 bytes for a record of two numbers, and about 20 bytes for each field and constant of a Protobuf type.

**A regression (K113), found by an independent, model-run test of this fix.** An outbox counted and stored each append's schema, so a sender failed at 61 appends of a Protobuf type with a schema of 4.4 KB, where 0.4.0 took 1,000.
The outbox now stores an append in the bytes of 0.4.0, and the event's schema once, behind the message's schema (`MessageSchema`). Release 0.4.0 ignores those bytes, so after a rollback it delivers the append without a schema, as it does its own.
Not counting the copies would still have saved 4.4 MB for 1,000 appends. Each transmission still has the schema; sending a hash instead needs a new exchange with the host.
`TopicDeployTest.countsTheSchemaOfNoDurableAppendAgainstTheOutboxLimit` fails without the fix, and `EventLogTest.storesAnAppendInAnOutboxAsRelease040Does` pins the bytes.
