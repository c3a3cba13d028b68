# Generations fell after `cluster init`, and repeated on two sides (F5)

**Found by** an independent model-run test of the operator's commands (the first), and by reading the code (the second).

## Founders on an old store

**Symptom.** After every data directory was lost, `cluster init` on the same store gave the founders generation 1; it had been 48,611.

**Cause.** A generation is the number of the admitting view, and only a member read the store's highest token.

**Fix.** `StoreFloorReader` reads it before the command reaches the control loop. A founding repeats the read until it succeeds, and the node's
blocker says so. A forced recovery reads once, for at most 2 s. The default store is chosen by the cluster's id, so before a join it reads the
file that a founding would take over.

**Rejected on paper.** Ending the founders' generation when the floor arrives: the low number has been used by then, and
`raiseFencingTokenFloor` would stop actors.

**Tests.** `StoreOnNodesTest.foundsAClusterAboveTheGenerationsOfAnOldDefaultStore` and the two after it.

**Cost.** `cluster init` founds nothing while the store is down. Such a cluster served no name before either.

**Open.** A founder without a store, such as a seed that is only a gateway, still learns the floor from a later member
(`ReplacedSeedTest.givesTheFoundersOfANewClusterAGenerationAboveTheFloorOfTheStore`). Its cluster has another id, and tokens rise.

## Two sides under `available`

**Symptom.** An address whose disk was emptied in between got generation 50,002 on both sides of a split.

**Cause.** The random jump of a fork separates the sides' numbers, but a common floor, from a command or a shared store, made them equal again.

**Fix.** The first admission after a view that skipped numbers jumps too. Jumping at the floor itself was rejected on paper: two sides with one
store raise each other's floor every second, which would use 82% of all numbers in 28 hours.

**Test.** `DivergedViewTest.givesAnAddressDifferentGenerationsOnTwoSides`.

**Cost.** Up to 4,352 numbers for such an admission.

**What no rule can exclude.** Two jumps still coincide about once in 4,000. The sides cannot communicate and the joiner remembers nothing, so each
side's number is a function of its own history. A view of n members can split in 2^n ways, again and again, and each side can admit without
limit, while there are 2^27 numbers. Fixed disjoint ranges therefore run out: three nested splits of 1,200 nodes would leave less than one number.

The default policy therefore admits nobody without a quorum. Under `available` the two processes still have different join ids, the sides' views do not list each
other, and a merge keeps only the running one. `DivergedViewTest.tellsApartTwoProcessesThatTwoSidesHaveGivenOneGeneration` forces the coincidence, and replaces the
expected failure that demanded different numbers.
