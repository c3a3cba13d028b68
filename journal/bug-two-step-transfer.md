# The default transfer of a claim could overwrite confirmed saves (F18)

**Found by** a model's reading of [store-faults.md](store-faults.md), and then reproduced on release 0.2.0. An application's own store had
only `load` and `save`. Between the two loads of the default `transferAll`, a third activation claimed the name and had a save
confirmed. The transfer returned true, and the moved state replaced that save.

**Cause.** The default read the claim's token and then claimed.

| Option | Result |
|---|---|
| Build the transfer from `load` and `save` | Impossible. Both claim for any higher token, and the claim erases who held it before |
| Compare the state before and after the claim | After a lost result, the repeated call finds its own claim and cannot compare |
| A default that returns false | Safe, but every move silently falls back to the last checkpoint |
| No default | Chosen |

**Fix.** `transferAll` is abstract. A node refuses to start with a store that was compiled without it.

**Test.** `OwnStoreTest` loads such a class. `CheckpointStoreTest` checks the transfers of the shipped stores.

**Cost.** An application's own store must implement the method.

## Follow-up

An independent model-run test of the upgrade found that removing the default method broke stores that call it under a lock: 21 of 30 moved actors stayed
unavailable with an `AbstractMethodError`. The default is back, and a node refuses a store that does not override it.
`OwnStoreTest.acceptsAStoreThatLocksAroundTheDefaultTransfer` does not compile without it.
