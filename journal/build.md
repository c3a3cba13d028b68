# The launcher and the checks

## Problem

`./kinetra` must build on first use and after edits, start quickly otherwise, and be safe when several copies start at once.
A running cluster starts child JVMs from the same jars minutes or hours later.

## When to rebuild

| Option | Verdict |
|---|---|
| Always run Maven | Rejected: seconds on every start, and a copied tree would need Maven and a registry |
| Compare timestamps with a stamp file | Rejected: a copy or checkout changes them all, and a deleted file changes none |
| **Name the jar directory by a checksum of the sources** | Chosen. An unchanged tree starts no build, and a rebuild goes to a new directory, so it never replaces the jars of a running process |

Concurrent starts take a `flock`, which the kernel releases however the holder ends; a lock directory would survive a
SIGKILL. Three simultaneous first starts, through a symbolic link and from a path with a space, ran one build.

## Where the checks build

Error Prone runs inside `javac`, and Maven skips compilation when the classes are up to date. After a plain build the checks
could therefore pass without looking at anything, so the `checks` profile builds into `target/checks`. The cost: a test must
not assume `target/test-classes`, and one did.

Checkstyle's `UnusedLocalVariable` contradicts Error Prone, which asks for a discarded result to be assigned to `unused`.
Checkstyle accepts that one name. Banning all of `java.util.concurrent` in the core also banned `TimeUnit`, so the ban lists
the executors, locks, atomics and concurrent collections instead.
