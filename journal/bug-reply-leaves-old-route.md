# A caller keeps its route to the former host of an actor that has answered

**Found** once by the independent check's `routers` schedule. A model-written design review named the likely cause.

**Cause.** A request travels in a move's buffer, and the target answers it. Only a bounce changed a route, so the caller's still led to the source. If that paused, the calls failed until its eviction.

**Fix.** A reply from another member than the request went to begins a route change to that member. It flushes the old route first, like any other, so the order holds.

**Test.** `RouteUpdateTest.reachesAMovedActorThatHasAnsweredWhileItsFormerHostIsPaused` failed on all four seeds before. The original run was not repeated.

## A caller that has not reached the actor since its move

It still has the old route, and only the former host could correct that. While that member is unresponsive, `RouteChecks` now asks the name's primary, at most 256 times in a request timeout. If that names
another host, the route changes as above. Sending the calls themselves to the primary would double their messages in every failover.

**Test.** `RouteUpdateTest.reachesAnActorThatHasMovedUnnoticedWhileItsFormerHostIsPaused` failed on all four seeds before.

**Limit.** The calls that are sent before the link has stalled still wait for the former host, and later ones wait up to 1.2 s for it to return those.
