# Protobuf values were replaced, dropped or not restored (K31)

**Found by** two independent, model-run tests on real processes. A new proto2 constant `REFUND` was saved as `CHARGE`. Merged oneofs, a repeated field that became a map, and a changed default
each dropped or changed a stored value. A state of depth 120 was confirmed and never restored.

**Cause.** The library's parser keeps the last of two map keys or oneof members, and treats a closed enum's unknown value as an unset field. Only stored values were scanned, for constants, and
the schema had no defaults. The serializer accepts any depth and missing required fields, and the parser does not.

**Fix.** `ProtobufScan` passes over each value as it is encoded or decoded, with the release's own type, so it covers live messages and the schemas of 0.4.0. The schema records defaults and presence.
The rules are those of "Updating A Message Type", "Oneof" and "Maps" in Protobuf's language guide.

| Change or value | Result |
|---|---|
| Add or remove a field, rename it with `json_name`, change packing, split a oneof, turn a map into a repeated field | Accepted |
| Another number, type or cardinality, also a wire-compatible one; into or out of a oneof; a renamed or renumbered constant | A conflict, as before. Now also for a stored value in which that enum or message is unset |
| Another default value, or another first constant of a proto2 enum | A conflict |
| A new constant, of a closed or an open enum | Refused as a value |
| Merge oneofs; turn a repeated field into a map | Refused as a value if it has two members, or two equal keys |
| A new `required` field | Refused as a value, by the parser |
| Explicit presence becomes implicit | A zero that is set counts as a component that a rewrite would lose |
| Depth above 100, or a missing required field | Refused when it is encoded. Rows of 0.4.0 open up to depth 1,000 |
| Unknown fields that the application has parsed, as from a client | Not written. A later release would have read them as its new field |

**Compatibility with 0.4.0.** It compares a field's name and label exactly, and ignores constants that no value uses. So defaults are further members that it takes for constants.
Its own schemas have no explicit defaults, so no release can tell that one has changed since such a row was written; only a rolling deploy between two later builds refuses that.

**Wrong guesses.**

- Refusing every unknown enum value would have made a state unreadable that has one legitimately, from `setKindValue(99)` or a newer client. So a message with an enum value ends with field 19,000, which
  Protobuf reserves and 0.4.0 discards. It has the writer's count of unknown values, and a reader refuses a higher count. A message of 0.4.0 lacks it, and is checked only if it was stored.
- Comparing the parsed size with the input's would be cheaper than a scan, but a map adds the zero key that a repeated entry omits, which can hide a dropped entry.
- The first fix did not compare the type of an unset message, and refused a map after it had been a repeated field of proto2. `TypePairPropertyTest` found both.

**Tests.** `ProtobufValueTest` uses generated classes and schemas that 0.4.0 has written; 7 of its 12 cases fail without the fix. `TypePairPropertyTest` generates pairs of record and Protobuf types,
and deploys and rolls back each with 12 storages. Without the fixes of K29 to K31 it fails for all 12.

**Cost.** The scan about doubles the time of a Protobuf codec; records are unaffected. In three alternating runs on a shared machine, a message of three fields took 48 to 71 ns to encode and 88 to 144 ns to decode before,
and 121 to 142 and 153 to 177 after. A map of 50 messages took 3.0 and at most 6.0 µs before, and at most 5.4 and 10.9 µs after. A message with an enum value has 4 more bytes, and a schema about 22 more for each message type and default.
Each Protobuf schema has changed, so a history file of `SchemaAssertions` needs one more line.

**A regression, found by an independent, model-run test of this fix.** Protobuf writes each unpaired surrogate as `?`, so two keys of a map could become equal: the state was confirmed, and then refused for good.
Encoding now refuses such keys. Decoding first accepted all equal keys with the byte of `?`, because rows of 0.4.0 can have them. A repeated field that became a map then lost an entry, even for the integer key 63.

Now only text keys count, and only in a message without field 19,000. A writer adds that field if a repeated element has a `?` where an entry has its key (`ProtobufMapKeyTest`; two of its cases fail without that).
A value that 0.4.0 has written cannot be decided: it has the same bytes and the same schema for such a repeated field and for a map with unpaired surrogates. It is read as 0.4.0 reads it, with the last entry.

**A second regression (K115), found by the same test.** The name of an unset enum's default was compared for rows of 0.4.0 too, which that release opens after the constant was renamed. Upgrading only Kinetra then refused them.
Such a row now needs only the default's number. `ProtobufValueTest.opensARowOfRelease040WhoseUnsetEnumHasARenamedDefault` fails without that.
