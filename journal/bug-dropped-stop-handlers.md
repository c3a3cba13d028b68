# A full task queue dropped the stop handlers of further cores

Found by an independent, model-run test, as a lead from reading the code.

**How it showed.** With the first core's task queue full, handlers of `addStopHandler` did not run for actors of another core.

**Cause.** They shared that bounded queue, and the result of the offer was ignored.

**Fix.** They have a list of their own, without a limit. A dead letter is still only counted while the queue is full, because a flood of them must not
fill the heap.

**Test.** `CoresTest.runsEveryStopHandlerOfAFurtherCoreWhileTheFirstOneIsBusy`.

**Cost.** None.
