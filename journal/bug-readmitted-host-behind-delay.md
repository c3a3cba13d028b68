# A readmitted host behind a delay keeps a name unreachable (open)

**Found by** CI. The regression schedule `retained-copy-behind-delay` broke S7 with its seed 8200011195 after the changes to routing had shifted its timing.

**How it shows.** Two of six hosts receive everything 1 s late. One is evicted in a split, is readmitted at 15.6 s, and starts a replicated name at 22.8 s, where no call is answered in time.
It stops the actor for a move at 28.8 s, and the successor starts at 38.8 s. Why that takes 10 s is not traced.

**It is not the bug that the schedule guards,** in which retained copies made the node refuse the move. Nor is it new: of seeds 1 to 24, one fails before the changes and none after them.

**Tests.** The failing seed is now the expected failure `readmitted-host-behind-delay`. The regression keeps the schedule with seed 1, so that the first bug stays guarded. No second reader has checked that.
