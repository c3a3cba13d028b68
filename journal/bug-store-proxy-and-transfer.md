# A bypassed proxy, and a transfer that could not work

**Problem.** A proxy forwards `configure`, so the node called its target, and `@Transactional` began no transaction. A store that called
the default `transferAll`, with a `load` that names no token, left each moved actor with unwritten changes unavailable.

| Option for the proxy | Result |
|---|---|
| Use the application that the node was given, if it is a store | Misses `proxy.configure(builder)` inside another application, which is the documented form |
| `ApplicationBuilder.addStore`, which passes the proxy to its own target | Chosen. `configure` refuses a class with an annotation named `Transactional`, so the old form is not silently wrong |

The default transfer cannot work without the token: it cannot tell the source's claim from a rival's. So a node transfers the claim of the
epoch's checkpoint to its holder before it joins, and does not start if that fails three times while loads work.

**Cost.** One load and one transfer at each start. A store that is down then, or takes over 2 s, is not tested. An annotated store must change one line.

**Tests.** `OwnStoreTest`.
