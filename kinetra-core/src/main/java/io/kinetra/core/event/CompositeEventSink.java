package io.kinetra.core.event;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes every event to several sinks, in their order. It cannot miss a newly added event. */
public final class CompositeEventSink implements InvocationHandler {
  private final List<EventSink> sinks;

  private CompositeEventSink(List<EventSink> sinks) {
    this.sinks = sinks;
  }

  public static EventSink of(List<EventSink> sinks) {
    List<EventSink> activeSinks = sinks.stream().filter(sink -> sink != EventSink.NONE).toList();
    return activeSinks.size() == 1
        ? activeSinks.get(0)
        : (EventSink)
            Proxy.newProxyInstance(
                EventSink.class.getClassLoader(),
                new Class<?>[] {EventSink.class},
                new CompositeEventSink(activeSinks));
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getDeclaringClass() == Object.class) {
      return method.invoke(this, arguments);
    }
    try {
      for (EventSink sink : sinks) {
        method.invoke(sink, arguments);
      }
      return null;
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
