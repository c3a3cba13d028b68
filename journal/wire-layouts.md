# One declaration for each wire message

Each message had a record, a writer, a reader and a description, which had to agree.

| Option | Effect |
|---|---|
| Keep the handwritten code | A new field needs four edits |
| A schema compiler such as Protocol Buffers | Other bytes, a build step, and generated classes in place of records; not tried |
| Derive the layout from the record's components (chosen) | The same bytes, in about 950 fewer lines |

`@Encoded` names a component's form where its type does not imply one, such as a fixed width or a slot that the receiver must check.
The messages of the request path keep their handwritten code, because a derived layout boxes its values. Descriptions serve only
tools, so their 230 lines moved to the trace module.

Fourteen scenarios and generated schedules gave the same trace digests before and after.

## Cost

`kinetra run scenarios/cascade.yaml --set duration=40s` has 1,000 nodes. It took 22.1 to 22.6 s after this change and 20.4 to 20.9 s
before, in three alternating runs on 8 cores with JDK 17. A profile shows only 1.7% of its samples in the layouts, so most of that
8% is unexplained.
