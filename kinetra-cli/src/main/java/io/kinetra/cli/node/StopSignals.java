package io.kinetra.cli.node;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;

/**
 * Handles SIGTERM and Ctrl-C without beginning the JVM's shutdown. Otherwise the shutdown hooks of
 * an application's libraries, such as a database's, would run while its actors still need them.
 */
final class StopSignals {
  private StopSignals() {}

  /** Makes both signals run {@code action}; returns false if this JVM does not allow it. */
  static boolean tryInstallHandler(Runnable action) {
    try {
      // The module jdk.unsupported exports this API, but javac warns about it unconditionally.
      Class<?> signalType = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      MethodHandle run =
          MethodHandles.publicLookup()
              .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
              .bindTo(action);
      Object handler =
          MethodHandleProxies.asInterfaceInstance(
              handlerType, MethodHandles.dropArguments(run, 0, signalType));
      for (String name : List.of("TERM", "INT")) {
        signalType
            .getMethod("handle", signalType, handlerType)
            .invoke(null, signalType.getConstructor(String.class).newInstance(name), handler);
      }
      return true;
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }
}
