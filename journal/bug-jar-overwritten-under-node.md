# Copying a new jar over the old one made running actors fail (F30)

**Found by** independent model-run tests of the environment and of the operator's tools. After `cp` of a new release, the first use of
a class threw `NoClassDefFoundError`, in a handler or in `saveState` during the drain, and the actors lost their state.

**Cause.** The JVM reads a jar's directory once, and its classes on demand. Only `cluster up` ran its nodes from copies.

**Fix.** `kinetra node` copies its jars, and those in their manifests' `Class-Path`, into its data directory (`JarCopies`). The
directory is not locked yet at that time, so each copy is named after its content, and old copies are deleted after the start.

**Test.** `ApplicationLoaderTest.loadsClassesAfterADeployHasOverwrittenTheJars`.

**Cost.** The jars' size on disk, and one copy at each start. Code that looks for files beside its own jar no longer finds them. A
jar that cannot be copied is read in place, with a warning.

**Follow-up.** A directory of classes was still read in place. A first fix archived it, which an independent model-run test showed to break
`Path.of(resource.toURI())`. It is now copied as a directory
(`ApplicationLoaderTest.loadsClassesAfterTheirDirectoryWasRebuilt`).
