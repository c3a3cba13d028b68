# A batch effect's results had no bound

**Found by** an independent model-run test of the connectors and incident tools.

**Symptom.** 2,000 actors each asked a batch effect for 300 KB. With a heap of 512 MB, over 90% of the calls ended as unknown with an `OutOfMemoryError`.

**Cause.** A batch took up to 1,024 calls, and only its inputs were bounded. The fix of F50 covered only the store's loads.

**Fix.** The previous batch's results now size the next one for every effect of an application too.

**Test.** `BatchEffectTest`.

**Cost.** A sudden burst reaches full batches only after five smaller ones, and a failed batch shrinks the next. Results that suddenly grow can still make one batch too long.
