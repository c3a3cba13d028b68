# A gateway without tokens took a local health check for a proxy

**Finder.** An independent, model-run test of the last change for [K35](bug-k35-proxy-exposes-gateway-without-tokens.md).

**How it showed.** Nagios' `check_http -I 127.0.0.1` got 403 for `/health/ready`.

**Cause.** It sends HTTP/1.0 with `Connection: close`, as nginx does.

**Fix.** That rule needs a `Host` header too, which nginx always sends, and does not apply to the two health paths.

**Test.** `SecurityTest.servesLocalHealthCheckersThatSpeakHttp10`.

**Cost.** A plain nginx can forward the health paths again. A local client that sends the same headers as nginx is still refused on other paths.
