# Derived codecs

## Problem

Ordinary records through `Codecs.forType` gave about half the replies per CPU-second of hand-written codecs. The format
was an interpreter: for each component a method handle that the JIT compiler could not treat as constant, a boxed value
and a virtual call; for each record an `Object[]` and a new reader.

## Options

| Option | Result |
|---|---|
| Generate bytecode with ASM | A generated class cannot reach a private record in another class loader without method handles anyway. Not built |
| Compose method handles and keep them in instance fields | They are no constants there, so nothing inlines. Not built |
| Compose them, and give each record a hidden copy of one template class whose static fields hold them | Chosen. No dependency, and the bytes are unchanged |

The docs call `forType` in `onStart`, which would define a class for each activation, so codecs are cached by class.

## Numbers

Nanoseconds to encode and decode one value; JDK 25, 32-vCPU AMD EPYC, three alternating runs.

| Value | Release 0.1.0 | Compiled | Hand-written |
|---|---|---|---|
| Five integers | 163, 191, 177 | 48, 49, 48 | 35 to 39 |
| Two integers and 100 bytes | 121, 129, 128 | 54, 53, 53 | |
| A list of 8 records with a string, two floats and an enum | 1,228, 1,256, 1,283 | 449, 442, 437 | |

Thousand replies per CPU-second in `benchmarks/run saturated`, in the same runs:

| Names | Pekko, Jackson CBOR | Kinetra, ordinary | Kinetra, tuned |
|---|---|---|---|
| Zipf | 38.9, 42.5, 38.9 | 688, 733, 571 | 801, 689, 710 |
| Uniform | 41.4, 43.7, 39.3 | 638, 652, 597 | 649, 498, 597 |

With uniform names, a cached reference is a cache miss that costs as much as `getRef`, so tuned code gains nothing.

Sets are sorted by their elements' bytes. Otherwise `Set.of`, whose order changes with each JVM, would make a replay diverge.

## Generic records, arrays, times and Protobuf

A type is now derived together with its arguments. A deque and an array are encoded as lists, so either can replace one.

`java.time` values and Protobuf messages got no new `Schema.Kind`, because an earlier release could not parse a schema that has one, not even to skip the component.
Each is a record with one component, which is named after the type and holds ISO 8601 text or the message's own bytes. A date so takes 15 bytes, where a number would take 3. Protobuf is called by reflection, and is a dependency only of a test.
