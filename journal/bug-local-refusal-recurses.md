# A refused request to a local actor with an anchor ended its node

**Found by** an independent, model-run test of [the routes by anchor](anchor-routes.md), before their release. A match asked its 100 seats with 50 kB each, and the node exited with `StackOverflowError`.

**Cause.** The node's link to itself refused a request. `RouteTable.tryDivert` removed the tentative route and reported another one, because the shard's default differed. `Router.submit` called itself, and the prediction chose this node again.
For any other member the recursion ends, since a refusal marks it as behind.

**Fix.** A name with an anchor is never diverted from this node. The request is `OVERLOADED`.

**Test.** `AnchorRouteTest.refusesRequestsToLocalActorsOnceTheNodesLinkToItselfIsFull`. **Cost.** None.
