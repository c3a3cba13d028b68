# Under `available`, revocations waited for a gateway that had ended

**Finder.** An independent, model-run test of the fix of [K89](bug-k89-ban-under-available.md).

**How it showed.** A gateway was stopped or killed, or the whole cluster was stopped, and the replacements had other addresses. Every revocation was then `unknown`, and the error named no gateway.

| Cause | Fix |
|---|---|
| Only the vacant slot recorded the end, and the next new address took it | Each gateway reads the view every 250 ms, remembers the ended members, and reports them without being asked (`EndedMembers`) |
| A gateway deregistered after its node had stopped, so the message was never sent | It stops serving players and deregisters before the drain, and registers again if that fails |
| The error with the addresses came after 10 s, and the default timeout is 2 s | Once a gateway has missed those 10 s, further revocations fail after 1 s until it confirms |

No format changes: a report is a `Confirm` whose ended gateways have the instance 0, which an earlier actor ignores.

**Tests.** `RevocationDrainTest`, and in `RevocationOutageTest` `answersUnderAvailableAfterAnotherAddressHasTakenTheSlot` and `namesAMissingGatewayWithinTheDefaultTimeout`.

**Cost.** Under `available`, each member's end costs one request from each gateway, and a drain begins up to 1 s later while the actor is unreachable. Under both policies, a caller with a long timeout gets `unknown` sooner while a gateway is overdue.

**Open.** An exit is still lost if no other gateway runs, or if the slot is taken within 250 ms. A deregistration is lost if the actor cannot save it before the whole cluster stops. The error then names the address for `forget_gateway`.
`answersUnderAvailableAfterTheOnlyGatewayWasKilledAndReplaced` is expected to fail. Its fix needs a record of ended members in the core, which was not tried.
