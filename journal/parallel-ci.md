# Parallel CI

`.ci/run` took 33 minutes on 32 cores. The modules that start nodes ran one after another, one class at a time.

## Where the time went

Release 0.3.0, each module alone in a namespace, beside other work (load average 40 to 120), so wall times are upper bounds.

| Part | Cores | Wall | User CPU | Slowest classes |
|---|---|---|---|---|
| Build with static checks | 32 | 123 s | 517 s | |
| sim | 12 | 1,116 s | 3,601 s | `SearchTest` 333 s, `OpenFailureTest` 149 s, `PlantedBugTest` 139 s |
| `models/check`, new in CI | 4 jobs | 597 s | 1,058 s | |
| system-tests | 6 | 396 s | 744 s | `DurableProcessTest` 280 s, `StoreRollbackTest` 174 s |
| cli | 4 | 326 s | 445 s | `BadReleaseTest` 90 s, `RestartCommandTest` 83 s |
| gateway | 2 | 211 s | 63 s | `SlowClientTest` 52 s |
| core | 12 | 209 s | 325 s | `RandomFaultTest` 50 s |
| node | 4 | 170 s | 146 s | `FullHeapProcessTest` 66 s |
| The three slow JavaScript packages | 20 | 94 to 131 s each | 530 s | |

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| One part for each module | sim alone would exceed the target |
| Surefire's `forkCount` | Forks share cores and ports |
| A list of shards | New tests would need registration |
| JUnit's console launcher | Saves Maven's start (about 3 s a shard), but ignores the POMs' settings, such as the gateway's `argLine` |
| Shards of about 150 s from measured durations, on a pool of exclusive cores | Chosen. An unmeasured class counts as 20 s |

## What went wrong

- Surefire downloads its provider only when a test runs, so the first shards failed without a network. The build now
  does a JUnit dry run, which downloads it and also lists the tests.
- `SearchTest` runs five seeds per core, so pinning would have cut 160 seeds to 40. The runner passes the machine's count.
- With `unshare --map-root-user`, tests would take an ordinary user for root. `isolate` keeps the user ID and drops the capabilities.
- system-tests ran the methods of `DurableProcessTest` concurrently on four cores, and two failed. Shards now turn
  JUnit's concurrency off, and that class has six cores.
- The slowest model started last and ran alone for minutes. It now starts first.

## Results

| Run | Result |
|---|---|
| All parts on 32 cores, at a mean load average of 136 from other work | 1,104 s, 183 CPU minutes, 48 of 50 parts passed |
| The same run's Java tests against Surefire's own selection in each module | The same 3,587 tests in 313 classes, and the same 66 skipped |
| Two cores, unprivileged, empty Maven and npm caches; one class a module, models and browser tests stubbed | 752 s. Every shard passed offline, and the run failed with the names of the omitted classes |

The failed parts of the first run were `DurableProcessTest`, above, and `StoreIdentityTest`, which found a table in a
database that the node had refused. That is no timeout, and its cause is not established. Both classes passed in one
rerun on six cores without JUnit's concurrency, at a load average above 100; that does not explain the table.

No run on an idle machine was measured. The CPU time bounds it below at 5.7 minutes; the parts' reserved cores suggest about 10.
Neither was a whole run on two cores, or one without namespaces, which only the runner's unit test covers.

On 14d1fb02, with little other load, a run on 32 cores took 15 min 7 s and 159 minutes of user time. All parts but one had ended after about 12 minutes. That one waited without
end in a test, because `CompletableFuture.join` ignores JUnit's timeout, and was killed by hand.
