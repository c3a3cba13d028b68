# A missing artifact, a hidden cause and leaked inboxes (K46)

**Found by** independent, model-run tests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An installation from the package could not trace | The launcher did not build `kinetra-opentelemetry`, and the package has only what it builds | It builds the module, and the guide lists it | `system-tests/test/package.test.js` |
| A failing static field of an application was reported as `ExceptionInInitializerError` alone | `ApplicationLoader` printed only the first cause | It prints the chain, and the initializer's line | `ApplicationLoaderTest` |
| Each crash of a container left 8 MiB in its pod's `/dev/shm` | A node removed only inboxes of its own PID namespace, and a container restarts in another | It also removes any inbox of its own network namespace, machine and address, which it has just bound | `SharedMemorySocketTest` |

Each test fails on the parent commit.

A lock on each inbox was rejected. Closing any descriptor of a file drops a process's POSIX lock, and the cores of one process open each other's inboxes.
It would only add containers that share `/dev/shm` but no network, which cannot use each other's inboxes anyway.

## Cost

The launcher builds one more small module.
