# K42: clients did not reconnect

**Finder.** Two independent, model-run tests of 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| After a minute offline, one unanswered request for a token blocked a client for minutes | Its timeout grew with every failed socket, without a bound | It grows only with the token's own timeouts, up to fourfold |
| A client whose lookup took 5 s never connected | Every attempt had 3 s | The timeout grows once each gateway, or four, have timed out, up to 12 s |
| C#, C++ and Java never tried a name's second address | The libraries wait for the first longer than the client does | C++ and C# overlap the attempts, 250 ms apart |
| Mono left a socket open for each failed handshake | Its `ClientWebSocket` does not close it | `WebSocketConnector` opens the stream and does the upgrade, so the adapter owns the socket |
| At `gateway.max_connections_per_player`, a client's abandoned connection kept it out for 60 s | The limit was applied before the earlier epoch was ended | At the limit, a connection replaces one of its stream with no higher epoch, in both protocols |

**Tests.** `ConnectionLimitsTest`, and in the conformance suite `addresses.test.js` and the rules on a token's timeout, a socket that takes 4 s to open, and refused upgrades.

**Cost.** After a time in which all packets were dropped, an attempt on a dead gateway takes up to 12 s instead of 3 s. A token service that takes over four request timeouts (20 s) never succeeds.

**Java.** `java.net.http` uses only a name's first address, and takes no address beside the URL. After a failed attempt, `HostAddresses` therefore alternates the URL with one that names each further address,
and keeps whichever has sent a `WELCOME`. `NamedHostContext` makes TLS request and verify the name there. Setting only the server name would not do: the JDK then also accepts a certificate for the address.
A dead address costs one attempt's timeout. The `Host` header of those attempts has the address, so a proxy that routes by it is still reached only at the first. `HostAddressesTest` and `addresses.test.js` test it.

**C# with `configure`.** The connector now applies the action's validation of certificates, client certificates and headers, so it also serves such clients, on .NET and on Mono. Headers have no public getter, so it reads them
by reflection, and falls back to `ClientWebSocket` where that fails. The adapters "with options" test it.

**Remains.** With a proxy, which resolves the name itself, or with credentials, cookies, a subprotocol or a `Host` header, the C# client still uses `ClientWebSocket`, and so has its faults.

On Mono 6.12, `protocol.test.js` and `addresses.test.js` pass. `tls.test.js` cannot, because Mono accepts no certificate for an IP address. Tried by hand, `ClientWebSocket` and the connector both accept a certificate for the name, and refuse the address.
