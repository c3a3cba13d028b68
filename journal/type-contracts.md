# Releases that cannot misread each other

## The problem

A deploy swapped two `long` components of a message. Derived codecs read by position, so 320 items became 2,974, and the rollout ended with
status 0. Separately, 59 of 60 actors lost an appended component when their state moved through an old node. Reading the codec showed a third
fault of the kind: an `int` that a new release had widened to `long` was truncated by old nodes.

## Where the schemas travel

| Option | Result |
|---|---|
| A schema hash in each message | It costs the request path, and finds the fault only once the node serves |
| Whole schemas in the member's profile | About 14 bytes a component, so 50 kinds of 30 messages take 100 KB, and a control message holds 150. Every join request of a healed split would carry them |
| The joiner reads them over the admin port | Unlimited and outside the core, but nodes need not reach that port, and the simulator could not test it |
| **An 8-byte digest in the profile, and a paged download when digests differ** | Chosen. A cluster of one release sends no further message |

The joiner compares, and lists the digests that it has verified. The leader checks that list against the view and against the other joiners of
the batch: two releases that append different components each fit the old one, but not each other. Founders must have equal digests.

## The type of a moved state

`saveState` returns bytes, so a kind does not declare that type, and existing programs would not use a new method. A thread-local that
observes the codecs would break the core's rule against ambient state, and would learn the type only at the first move, after the node has joined.
Instead a throwaway actor restores zero bytes, and the derived codec's exception carries its schema. That costs one more call of each factory. It
misses a state that is decoded later than in `restoreState`, or behind a hand-written prefix.

The data loop adds and removes the schema, so recordings hold only what the actor itself saw.

The store refuses to rewrite a list whose elements have unknown components. A move cannot refuse: the last drain of a rollback would lose the
whole state. So elements are matched by their known bytes, and a changed element counts as a new one.

## One oversized array

`-XX:+ExitOnOutOfMemoryError` and a rethrow ended a node for each retry of the client: 8 exits in 40 s. A test of the free heap was tried as the
distinction from real exhaustion, but an actor that fills the heap in one call would then still go from node to node. So every such error now
fails and quarantines the actor. If the heap stays full, the loop's own next allocation ends the node.
