package io.kinetra.store;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses the classes of {@link CheckpointStore} whose steps would not be atomic. */
final class StoreValidation {
  private static final Set<String> OPERATION_NAMES =
      Arrays.stream(CheckpointStore.class.getMethods())
          .map(Method::getName)
          .collect(Collectors.toUnmodifiableSet());

  private StoreValidation() {}

  /** The default alone is not atomic. */
  static void requireOwnTransfer(CheckpointStore store) {
    if (!overridesMethod(store, "transferAll")) {
      throw new IllegalArgumentException(
          store.getClass().getName()
              + " must implement CheckpointStore.transferAll, as one atomic step");
    }
  }

  /** Throws if {@code store} depends on a proxy, which its own {@code configure} cannot know. */
  static void requireNoProxyAnnotation(CheckpointStore store) {
    if (listTypes(store.getClass()).anyMatch(StoreValidation::hasTransactionalOperation)) {
      throw new IllegalArgumentException(
          store.getClass().getName()
              + " is annotated @Transactional, and its configure would bypass the proxy that begins"
              + " the transactions; pass the proxy to ApplicationBuilder.addStore instead");
    }
  }

  static boolean overridesMethod(CheckpointStore store, String name) {
    return Arrays.stream(store.getClass().getMethods())
        .noneMatch(
            method ->
                method.getName().equals(name)
                    && method.getDeclaringClass().isAssignableFrom(CheckpointStore.class));
  }

  private static Stream<Class<?>> listTypes(Class<?> type) {
    Stream<Class<?>> parents =
        Stream.concat(
            Stream.<Class<?>>ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()));
    return Stream.concat(Stream.of(type), parents.flatMap(StoreValidation::listTypes));
  }

  private static boolean hasTransactionalOperation(Class<?> type) {
    return isTransactional(type)
        || Arrays.stream(type.getDeclaredMethods())
            .anyMatch(
                method -> OPERATION_NAMES.contains(method.getName()) && isTransactional(method));
  }

  /** Spring, Jakarta and Micronaut use this name, also on an application's own annotation. */
  private static boolean isTransactional(AnnotatedElement element) {
    return Arrays.stream(element.getAnnotations())
        .flatMap(
            annotation ->
                Stream.concat(
                    Stream.of(annotation),
                    Arrays.stream(annotation.annotationType().getAnnotations())))
        .anyMatch(
            annotation -> annotation.annotationType().getSimpleName().equals("Transactional"));
  }
}
