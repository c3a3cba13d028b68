# Slow logins, and a hung primary in a host list

**Found by** an independent model-run test. With logins of 3 s, the store never came back. After a primary hung and its standby was
promoted, writes failed for 30 s.

**Causes.** An empty pool was closed after 2 s without a connection, to restart HikariCP's backoff, and took the login under way with it.
The driver tries listed hosts in order, and waits 5 s for a hung one's answer to TLS, and then 11 s without TLS, in every login.

| Change | Result |
|---|---|
| Close the pool only if a login has failed | Writes work 0.3 s after the test's own login. The hung primary still costs 29 s |
| Shorter login timeouts | Not built: they would fail the slow logins |
| Try the hosts 0.5 s apart, beginning with the last that answered | 13 s, of which 11 s are the running statements' timeout |

Each figure is one run. **Cost:** a thread for each attempt. **Tests:** `StoreFaultTest`.
