# Typed state, in place of tracking objects and scanning bytes

## The problem

Release 0.3.0 listed three ways in which a rollback or a deploy lost or misplaced a state's components, and an independent model-run test found a
fourth. `RecordTracker` guessed by object identity which record owned a component that the release did not know. `StateRestorer` found values by
byte hashes, within five size limits, and called `saveState` three times. `StateLayout` learned a type by calling `restoreState` with invented bytes.
Each fix had added a case ([1](bug-components-by-location.md), [2](bug-hand-written-state-unchecked.md), [3](bug-tracker-fills-heap.md)), and the manual's section was a list of exceptions.

## Why nested components cannot be kept

Let two new releases handle one message by `put("hand", new Item("spoon", 0))` and by `put("hand", new Item("spoon", old.level()))`. Both have
the same old release, which runs `put("hand", new Item("spoon"))`, and both stored the same bytes. No function of the old code, its run and the stored
state gives both results. Only a refusal is never wrong.

The same argument holds for the outermost record: `persist(new Wallet(0))` may be an update or a reset. Refusing it would stop every actor after
any rollback, so it is an update by definition, and `deleteState` is the reset. A sealed type at the root has no such identity, and counts as nested.

## Options

| Question | Option | Result |
|---|---|---|
| How a target knows its own type | A declaration on every kind | Breaks every program. It is optional, as `withState` |
| | The class of the sender's name | Needs wire version 6, and is wrong for a renamed class and for two releases in one simulated cluster. It is the last resort |
| | **The codecs that `restoreState` uses on the real state** | Chosen. If it decodes later, one call of `saveState` shows them |
| Whether a component is set | The sender lists the set ones | It would scan every moved state, also between equal releases |
| | **The target scans a value as it is decoded, if the schemas differ** | Chosen. It works with the headers of 0.3.0 too |
| What `--discard-new-components` records | A setting of the restarted nodes | A supervisor starts those, and a later joiner would lack it |
| | A flag in the view that a later deploy clears | A type that is not declared changes no digest, so nothing would clear it. A killed command would leave it set |
| | Rewriting the store at once | Loses components of actors that the old release never changes, and needs a scan of every store |
| | **The number of a view** | Chosen. It covers the processes admitted up to that view. A checkpoint records which decision its writer knew, and whether that covered it |
| How a rollback finds stored states | By canaries | An actor that is not running is never seen |
| | By schemas alone | Stops a rollback past a component that nobody has set |
| | **By schemas, and then a search of the store** | Chosen. A store that cannot be searched stops by schemas alone |

## Wrong guesses

- A type that the sender encoded and the target never decoded first conflicted with any unrelated type that the target did decode. An existing test
  showed an actor that could not move within one release. The target now looks at its `saveState` first.
- The decision first lived only in the view, and a restart of all nodes lost it. Every delta now repeats it, so each data directory has it.
- With the decision, keys that differ only in a discarded component would merge, and entries with known values would be lost. They stay refused.

## Cost

- A rollback past a set nested component, or any set component of a wrapped state, needs the option. Map values were kept before.
- A conflict in an undeclared moved type is found at the first move, not when the node joins.
- Under wire version 4 an offer cannot say whether its sender must stop. So a target holds each refused state of a drain, as 0.3.0 did.
- Two cases are unchecked without `withState`: reordered components in bytes that were encoded before `saveState`, and, under wire version 4, bytes that
  neither `restoreState` nor `saveState` decodes. No node has the fact.
- The main code is about 470 lines shorter, although it has gained the decision and the search. A kept component costs its bytes, and no tracker.

## Test

`TypeChangePropertyTest` compiles random histories of a type, and predicts each deploy, rollback, read and write from the manual's rules.
On 300 new histories it predicted all 7,200 deploys: of the 4,800 with a moved state, 538 were refused for a component and 277 discarded one.
`DiscardNewComponentsTest` runs the command on processes. `MovedStatesTest`, `ReleasedRewriteTest` and `ReleasedRollbackReplayTest` read what 0.3.0 wrote.

## Bytes that were encoded before `saveState`

0.3.0 checked these by its probe of `restoreState`, so leaving them unchecked was a regression, and "no node has the fact" was wrong: the
sender's `restoreState` has it.

| Option | Result |
|---|---|
| Remember the codec of every array that `Codecs.toBytes` returns | Rejected on paper: a weak identity entry for each call, also for each `persist` |
| Test the bytes against every derived schema of the process | Rejected on paper: reordered records have equal layouts, which is the case to detect |
| Refuse untyped bytes in a deploy | Breaks every hand-written state |
| **The sender restores a copy on a spare instance** (`StateProbe`) | Chosen. It runs only if `saveState` has used no codec and the kind declares none |

Each move of a hand-written state now costs one more instance and `restoreState`, on at most the first MiB. A cached state is typed, so an
appended component is kept as in 0.3.0, where it was refused.

## Bytes that only handlers encode and decode

No move calls a codec for these, so a reordered record read 9 coins for 5. The handlers have the fact.

| Option | Result |
|---|---|
| A flag on each codec that `Codecs.toBytes` has seen | Rejected on paper: codecs are static, so a simulated run would depend on earlier ones |
| Keep the last array and its codec, and compare it with the state | Rejected on paper: exact for one value, and blind to a prefix, compression or a second value |
| Check at the target's first decoding | Too late: the actor can then only fail, and lose the bytes |
| **Each activation lists the types that it passes to `Codecs`** (`HandlerTypes`) | Chosen. They count as the types of a state that has no other, and travel on through hosts that never decode it |

The types of checkpoints and durable states do not count, since the store has its own rules. The test kit's wrapper first hid that an actor is durable, which stopped a valid rollback in `DurableSimulationTest`.
It costs two writes of a thread-local for each turn. A hand-written state beside an unrelated, incompatibly changed type is refused needlessly, until
its kind declares it. `HandlerTypesTest` compiles two releases of one class.

## A handler's own writer, and a handler that changes its codec

Only `Codecs.toBytes` and `fromBytes` recorded a type, so `codec.encode(value, ownWriter)` was still misread. `HandlerTypes` is now the interceptor of every turn, which replaced the separate listener.
It ignores the executor's own buffers. The first version missed that `CheckpointSession` encodes its tokens with a derived codec, and refused a valid deploy in `CheckpointReleasesTest`.

The target finds a type's counterpart by its class name. That fails under wire version 4, which carries none, and if the new release keeps the class but decodes with another.
So the check is repeated when a handler decodes exactly the moved bytes. "Too late" above was wrong: those bytes are at hand, so the activation holds them, and only that one request is `unknown`.

**What no runtime can know.** Take a hand-written encoder that writes `5, 9`, and a new decoder that reads the first number as gems. That is a bug if the old release wrote coins first, and correct if it wrote gems first.
The bytes, the new code and everything that either release passes to the runtime are the same in both cases, so any rule that refuses the first refuses the second. The second is every deploy with an unchanged format.
The same holds for the repeated check once a handler has transformed the bytes, as by decompressing them: they look like a value from a message, of a type that the sender never used.
A hand-written format therefore needs its own version. `HandWrittenStateTest` has what is refused: bytes that a handler is about to misread, and hand-written bytes that a derived codec would shorten.
