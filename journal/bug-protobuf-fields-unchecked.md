# A deploy misread Protobuf states

**Found by** an independent model-run test on real processes. With swapped field numbers, 27 of 27 states read `coins=100 gems=3` as `coins=3 gems=100`, and `int64` to `sint64` turned 100 into 50.
A rollback dropped a newer field from every state that the old release rebuilt with `newBuilder()`.

**Cause.** The schema of a message had only its class name.

**Fix.** `ProtobufSchema` puts the descriptor's fields and enum constants into the schema, as members of a node that release 0.3.0 skips as bytes. So the existing checks of joins, moves and stored states apply.

| Question | Choice | Why |
|---|---|---|
| What identifies a field | Its number, type and JSON name together | By number alone, a swap of two `int64` fields is a pair of renames. `json_name` then serves as `@RenamedFrom` |
| A field that the reader lacks | Like a nested component: refused if it is set | Protobuf keeps it only through `toBuilder()`, and nothing shows which builder a handler uses |
| Unknown fields when decoding | Discarded | The first fix kept them. After `--discard-new-components` one was saved without a schema, and a release that reused its number read `level: 7` as `debt: 7` |
| Lite messages, groups and extensions | Refused when the codec is derived | A lite message has no descriptor, and an extension would be discarded |

**Test.** `ProtobufSchemaTest`. **Cost.** The schema, which is stored with each state, grows by about 20 bytes for each field and constant: a type of 1,050 fields adds 25 KB to every write. No field may be widened.
