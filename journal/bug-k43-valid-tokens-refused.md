# Valid tokens of an issuer were refused (K43)

**Found by** an independent, model-run test. The last three rows come from reading the code against RFC 7515 and 7517.

| Symptom | Cause | Fix |
|---|---|---|
| A rollout during the issuer's outage locked every player out | A gateway without the issuer's keys was ready | It is not ready before its first fetch. That holds beside a token key too, which such a cluster has for its administrators |
| A new `x5c` or `use` ended a key's connections, and its tokens stayed refused | Entries were compared whole, and a verified token is cached with its entry | A key is identified by its public key |
| Of two keys with one `kid`, only the last worked | The map had one key for each `kid` | All keys with the token's `kid` and algorithm are tried |
| A renewal with a key that had just been published ended a valid connection | The refusal ended it at once | The connection keeps its token, and tries the new one each second until the old one expires |
| A token without `kid` matched only a key without one | The same map | It is tried with all keys of its algorithm |
| A key that was replaced under its `kid` worked only after the periodic fetch | Only an unknown `kid` asked for a fetch | Each token that no key verifies does |
| A key whose `use` or `key_ops` exclude signatures was accepted | Only `use: enc` was checked | Both members restrict it |

## Test

`IssuerTokenTest` has a test for each row but the sixth, which takes the path of the unknown `kid`.

## Cost

A restarted gateway stays out of service while the issuer is unreachable, also for tokens of its own key. A first token of a new key is still `unauthenticated`
until the fetch, for at most 30 s.
