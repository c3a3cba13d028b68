# A repeated `askOnce` never got its outcome after a compatible deploy (K27)

**Found by** an independent, model-run test on real processes. A deploy appended `long gems` to `Credit`, and each repeat of an applied call then ended as "a message with other bytes has used this idempotency key".

**Cause.** A key had the hash of the encoded message, which an appended component changes. So does another order of a map, and since K30 and K31 the schema of an append and a Protobuf message's count of unknown constants.

**Fix.** `CanonicalBytes` gives two forms of a message, and a repeat matches if either hash does.

| Form | Omits | Stored as |
|---|---|---|
| Plain | What describes the writer's type | The session's id. It equals the hash of 0.4.0, so keys work across an upgrade and a rollback |
| Minimal | Also trailing unset components, and the order of maps | A list at the end of the sessions' bytes, which 0.4.0 ignores. It is absent while the two hashes are equal |

Storing only the minimal hash would have needed the wire version in the executor, because 0.4.0 would answer `Unknown` to each repeat of a message that ends with a zero.

**Not matched.** These repeats are still `Unknown`, and have no effect: a hand-written codec with other bytes, a Protobuf map in another order, an appended empty collection that the host's release lacks,
and a changed message whose key 0.4.0 has last written with trailing unset components.

**Tests.** `StoredMessageTest.repeatsTheOutcomeOfAKeyWhoseMessageHasGainedOrLostAnUnsetComponent` fails without the fix. `CanonicalBytesTest` and `EventLogTest.givesAnAppendTheKeyHashOfRelease040` pin the forms.

**Cost.** Two passes over the message of a new key, and up to 9 bytes for each key.

## Regressions across the upgrade (K116)

An independent, model-run test of K30's and K31's fixes found both.

- A host of 0.4.0 hashes the whole payload, with an append's schema and a message's count of constants, so a repeat from another release or at a later host was `Unknown`.
  Below wire version 7 the sender now transmits a keyed call in the plain form. Accepting the raw hash at new hosts would not have helped an old host that gets both forms.
  The cost: until `cluster upgrade`, a keyed call is checked only as 0.4.0 checked it, so the host records its own schema for such an append.
- After a rollback, 0.4.0 relabelled the retained reply of an append with its own schema, which does not describe the empty `otherSchemas`. The next upgrade discarded that reply.
  A page without other schemas now has the bytes of 0.4.0.

`TopicDeployTest.sendsAKeyedAppendWithoutItsSchemaWhileAHostMayBeOfRelease040` and `EventLogTest.keepsAReplyThatRelease040HasRelabelledWithItsSchema` fail without these fixes.
