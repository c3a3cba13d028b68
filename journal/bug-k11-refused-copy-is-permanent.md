# K11: one refused copy made an actor depend on the store for good

**Found by** an independent, model-run test. This is the half of K11 that concerns refused copies.

**How it showed.** A state was too large for one write, or the holders were full for a moment. Half a minute later, with 100 bytes and empty holders, the actors confirmed nothing while the database was down. `uncopied_actors` was 0.

**Cause.** Nothing ended the refusal. The holders accepted the record with the name alone, so the status counted it as a copy.

**Fix.** Once the row is complete and the state is within 1 MiB, `RecordWriter` offers it again after a second. `OfferPacer` limits a host to 4 MB or 1,000 such offers a second, because the holders may still be full.
The row is opened only after a holder has acknowledged a record later than every substitute. Comparing with the row's sequence alone would take the name's ack for a copy. `uncopied_actors` counts refused actors.

**Tests.** `FullHolderTest.needsNoStoreOnceARefusedStateFitsAgain` and `keepsTheRowCompleteUntilAHolderHasTheOfferedState`, and the mutant `OPEN_AFTER_SUBSTITUTE` of `models/ledger.pml`.

**Cost.** While holders stay full, a host sends them up to that rate in vain, and a change that meets an offer waits one more round trip. The actor is not counted as uncopied during that round trip.
