# Recordings of a node in a Spring Boot jar could not be re-executed

**Found by** an independent model-run test of the connectors and incident tools.

**Symptom.** A replay with the same build skipped all 993 events, and warned of the different build `unknown`.

**Cause.** `BuildId` listed the classes only behind a `file` URL, and Spring Boot loads them from a jar within a jar.

**Fix.** It reads any `jar` URL through its `JarURLConnection`.

**Test.** `BuildIdTest`.

**Cost.** None.
