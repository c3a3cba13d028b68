# A collection mixed two deployments

Found by an independent model-run test of upgrades, which read it from the code.

**Symptom.** If another deployment had reused a seed's address, `recordings collect` fetched from both, and could list the members of the wrong one.

**Cause.** It took every seed, and the members of the seed with the highest view, whatever their `cluster_name`.

**Fix.** `DeploymentFilter` skips and names each seed or member with another name than the configured one. Without a configured name, it
refuses seeds that disagree. Several clusters with one name give only a warning, since a split or a new founding is itself an incident.

**Test.** `CollectCommandTest`.

**Cost.** One more status request for each node.
