# One refusing wallet hid every undelivered coin

**Found by** reading `TransferChecker`. Any failed call on a ready node restarted the transit timeout of all coins, and nothing was checked at the end.

**Fix.** Once the cluster has converged after the load, one node reads all wallets until every debited coin is credited or refunded, and reports the rest after 15 s. No failed call extends that time.
A payer's refund counts once its callback has run, because a read would start the payer and so hide a lost wake-up.
The run is [inconclusive](restored-checks.md) if a network fault lasts, or if the cluster does not converge within 30 s. The check during the load always applies.

**A first version left permanent network faults on.** It was skipped in a run of 24 of 120 seeds, and reported seed 41000001001 of `transfers.yaml`. That cluster never settled:
behind routers with 579 ms of jitter, two coins of one stream arrived 20 s apart. They all arrive once the jitter ends.

**A second version ended those faults first,** but not in the trace. It passed 40 seeds. In a larger search one seed in 45 then failed P5, because nodes saw each other across a partition that the checkers still assumed.

**Test.** `PlantedBugTest.finalCheckExposesAWalletThatRefusesEverything`. Its load lasts 5 s, so only the final check can report a coin in transit.
