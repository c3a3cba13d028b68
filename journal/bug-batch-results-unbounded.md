# A batch effect's results had no bound

**Found by** an independent model-run test of the connectors and incident tools.

**Symptom.** 2,000 actors each asked a batch effect for 300 KB. With a heap of 512 MB, over 90% of the calls ended as unknown with an `OutOfMemoryError`.

**Cause.** A batch took up to 1,024 calls, and only its inputs were bounded. The fix of F50 covered only the store's loads.

**Fix.** The previous batch's results now size the next one for every effect of an application too.

**Test.** `BatchEffectTest`.

**Failed attempt.** The first fix also took over the store's rule of growing by at most 4, and shrinking after any failure. An independent model-run test then had
63 of 3,000 short calls succeed in bursts, because each single call erased what had been learned. Only an exhausted heap now shrinks a batch.

**Cost.** An effect's first batch has one call. Results that suddenly grow can still make one batch too long.
