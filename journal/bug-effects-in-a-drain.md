# A drain dropped the last effects of its actors, or waited for effects without end

**Found by** an independent model-run test of the clients and effects.

| How it showed | Cause | Fix |
|---|---|---|
| Of 30,000 actors that each ran an effect in `onStop`, 44% lost it, with status 0 | The drain stopped actors without regard to the effects' queues, and nobody got the refusals | No actor stops while such an effect waits. One that is refused fails the drain |
| A start task that ran one effect after another made every drain time out | The drain waited for a moment without any effect | A node that has had no actors for a second refuses new effects |

The wait is limited to 15 s for the whole drain, because a slow service would otherwise cost the remaining actors their states.

**Tests.** `DrainEffectTest`.

**Cost.** A drain takes as long as those effects. An effect that starts and then fails is not reported.
