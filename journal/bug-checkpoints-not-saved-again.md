# Actors that use `Checkpoints` did not save again after `store accept`

**Found by** an independent, model-run test. Release 0.4.0 has it too.

**How it showed.** They answered 101 after the acceptance of an older database, and 1 or 0 after the next drain, which exited with 0.

**Cause.** Only durable kinds listened for an acceptance, and nothing tells another actor of one.

**Fix.** `SavedCheckpoint` keeps what the actor has last saved or restored, and treats it as a durable actor treats its state:

- After an acceptance it is saved again, until a write succeeds.
- While saves are in doubt it moves behind the claim, where release 0.4.0 ignores it. The successor writes it before its restore.
- If the actor ends in doubt, [its node keeps it](bug-lost-actor-discards-doubtful-save.md).

The last requested save counts, not the last confirmed one. A failed save may have happened anyway, and the stop callback's save is never confirmed, so an earlier one must not be written over it.
A callback for the application was rejected: every existing actor would still lose its saves.

**Tests.** The cases of `RetainedSavesTest` with plain actors.

**Cost.** Each such actor keeps one encoded checkpoint in the heap, and a recording's snapshot has it too.

**Limit.** A node without a durable kind does not poll. It notices a refusal within a second, but a database that is merely down only at its next save.
