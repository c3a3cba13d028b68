# Removed and short keys stayed valid, and names collided in the locale C (K36)

**Found by** an independent, model-run test.

| Symptom | Cause | Fix |
|---|---|---|
| With `node.key_reload_interval=20s`, a key that the issuer had removed worked for up to 50 minutes | `IssuerKeys` counted the calls of a task with that interval | It has deadlines on the monotonic clock, and a task of its own |
| An RSA key of 1,024 bits was accepted if its modulus had leading zeros | `RSAKey.size()` counts the encoded bytes | It uses the modulus's bit length |
| In the locale C, `日本` and `中国` got tokens with one subject, and `cluster actors --prefix é` listed nothing | The JVM decodes arguments by the locale, and replaces all other bytes by U+FFFD | The launcher changes an ASCII locale to `C.UTF-8`, which also covers variables and paths. Any argument that still has U+FFFD is refused |

## Test

`IssuerTokenTest.fetchesOnItsOwnClockWhateverTheIntervalOfKeyFiles` and `ignoresAShortKeyWhoseModulusIsPadded`, and "issues the token of a name beyond ASCII
in the locale C" in `system-tests/test/production.test.js`. The test of a rotation had used the faulty setting to shorten the intervals, and now advances the clock.

## Cost

The launcher runs `locale` once. On JDK 17, a node in an ASCII locale now has the default charset UTF-8, as on later JDKs. A name that really has U+FFFD cannot be an argument.
