# A fenced actor was told that it had finished

**Found by** a model-written design review. Under `available`, an actor that pays out on `FINISHED` paid its stale balance of 1 after a split, while the
confirmed balance was 9. Search seed 96000014537 showed the same stop reason in a dead letter.

**Cause.** `CheckpointSession` called `context.stop()` at the three points where it learns that another activation holds the claim. That is the
application's own way to finish, so `onStop` got `FINISHED`, and its messages and effects left.

**Fix.** The claim records that it is fenced, and the stop then has the reason `LOST`, after which an activation sends nothing.

| Option for the node's side | Result |
|---|---|
| Treat it like a denied name, with the event `LOST` | The node still holds the name and must release it. The checkers would also need an exemption from P4, under which only an evicted generation loses a name |
| **The event `STOPPED`, with the reason `LOST`** | Chosen. Waiting messages go to the successor, and no checker changes |

Effects that had left the output gate before still start. They belong to writes that the store confirmed, and withholding them would lose a payout that
the state records as made.

**Test.** `FencedActorTest`, for a rejected write, a rejected last write and a background check. All three failed before.

**Cost.** A replay of an earlier release's recording of a fenced actor shows the other stop reason as a difference.
