# The checker gave former cores a vote, and reported S7 without a quorum (F88)

**Found by** search seed 9500002143, shrunk to `mute-cores-under-available`.

**How it showed.** Under `available`, three cores sent nothing, and the other six answered no name "although a quorum had been well connected".

**Cause.** The mute cores are the first of their processes, and so all the voters. Each forks a view of one member. The other six have no vote, and [form no side](../docs/internals/views-and-leases.md#the-available-policy).
`Electorate` took a view without a non-voting member for one in which every node votes, so after such a fork the six were a quorum of nine.

**Fix.** A former member keeps its role in that case too. The product has not changed. **Test.** The schedule, in `scenarios/regressions`.
