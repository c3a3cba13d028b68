# Keeping an application's libraries apart from Kinetra's

## Problem

With `--app`, Kinetra's SnakeYAML or Caffeine silently replaced the application's. Embedded in Spring Boot 3.5, the gateway
failed with `NoClassDefFoundError`, because Boot chooses Netty 4.1 and the gateway used classes of 4.2.

## Options

| Option | Result |
|---|---|
| Shade and relocate every library | Not built. It must rename native libraries too, hides versions from vulnerability scanners, and breaks applications that annotate gateway bodies for Jackson |
| **A child-first class loader for `--app`** | Chosen |
| Move to Netty 4.1 | Not built. The benchmarks and the TLS tests use 4.2 |
| **Use only the API that 4.1 and 4.2 share, except in one class** | Chosen. `examples/spring-boot` runs calls, a WebSocket and a scrape on Boot's versions |

## What child-first needed besides

- Jackson's annotations must be shared, or the gateway would not see them. Those of `jackson-databind` name its classes and
  cannot be shared. Ignoring them would silently rename fields, so they are an error.
- A bundled `slf4j-api` without a backend would discard the application's log, so it is shared unless a backend is there.
- `ServiceLoader` fails with "not a subtype" if it sees Kinetra's provider of the application's copy of an interface.
- `DriverManager` scans once, in the context class loader, so it is initialized before that loader changes.
