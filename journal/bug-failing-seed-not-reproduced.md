# A failing seed passed when it was rerun (F79)

**Found by** independent model-run tests of the incident tools and of the test kit.

## Symptom

`search --app` reported an S1 violation that `run` did not reproduce. A simulation test's seed 3 refused a release with a reordered state, and
admitted it when it ran alone.

## Cause

`search` and `shrink` loaded the applications once, so each run inherited the rows and tokens of a store in one of their fields. The test kit logs
only the seeds that it repeats, and its wrapper dropped `addSharedType` and `addService`. It also configured a kind that was added twice a second
time, and failed a whole batch for one null result.

## Fix

Each run loads the jars with a class loader of its own. New instances alone would still share static fields. The wrappers delegate every method, and
logging a value cannot throw. `run --app` uses one thread for the nodes if the application has a store, since the order of its calls would depend on
the threads.

## Test

`ApplicationIsolationTest` and `LoggedApplicationTest`. The latter also fails when an interface gains a default method that a wrapper lacks.

## Cost

The application's classes are loaded and compiled again for each run of a search. `run --app` with a store gains little from `--threads`.
