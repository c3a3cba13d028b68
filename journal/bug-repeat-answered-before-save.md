# A repeated call is answered before the store has its change

**Open.** Found by the search: seed 41000013822 of `transfers.yaml`, shrunk to [repeated-key-before-save](open-failures/repeated-key-before-save.yaml).

A replicated wallet handled a payment with an idempotency key while the store stalled. Its backup got the change, and the reply waited for the store. The host crashed, and the successor answered the repeated call from the copy.
Then all four nodes crashed, still within the stall. After `cluster recover`, `onStateLoss` got the stored state, which lacked the confirmed payment.

No coin was created, because a successor saves an inherited outbox before it sends. But the first call would have been confirmed only by the store. By reading, a repeated input whose handler calls `persist` has the same gap.

| Option | Assessment |
|---|---|
| Every repeat waits for the store | Not built. Clients repeat their inputs after each failover, so matches would stop while the database is down |
| The copy records that a write to the store is owed, and the successor holds its outputs until it has made it | The fix. It changes the replicated record, and is not built |
