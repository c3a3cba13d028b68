# `Codecs.LONG` misread and overwrote a stored record

**Found by** an independent model-run test of the operator's tools. After a rollback from a record to `Codecs.LONG`, balances of 500 were served
as 1, and 10 of 10 were overwritten.

**Cause.** The four ready-made codecs had no schema. The admission substituted one, but the store did not.

**Fix.** They provide their schema themselves (`ScalarCodec`), and the substitution is gone.

**Test.** `CheckpointReleasesTest.refusesToReadARecordWithAScalarCodec`.

**Cost.** Their checkpoints grow by the schema. Those that 0.2.0 wrote have none until their next save, so only the codec checks them.
