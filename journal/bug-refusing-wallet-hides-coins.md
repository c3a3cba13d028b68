# One refusing wallet hid every undelivered coin

**Found by** reading `TransferChecker`. Any failed call on a ready node restarted the transit timeout of all coins, and nothing was checked at the end.

**Fix.** After the load, the network faults end. Once the cluster has converged, one node reads all wallets until every debited coin is credited or refunded, and reports the rest after 15 s. No failed call extends that time.
A payer's refund counts once its callback has run, because a read would start the payer and so hide a lost wake-up.
The check is skipped if the cluster does not converge within 30 s, as without a quorum. P5 judges that.

**A first version left permanent network faults on.** It was skipped in a run of 24 of 120 seeds, and reported seed 41000001001 of `transfers.yaml`. That cluster never settled:
behind routers with 579 ms of jitter, two coins of one stream arrived 20 s apart. They all arrive once the jitter ends.
The final version passed 40 new seeds, and was skipped in a run of three of them, which had no quorum.

**Test.** `PlantedBugTest.finalCheckExposesAWalletThatRefusesEverything`. Its load lasts 5 s, so only the final check can report a coin in transit.
