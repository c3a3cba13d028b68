package io.kinetra.core.event;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes every event to several sinks, in their order. It cannot miss a newly added event. */
public final class CompositeEventSink implements InvocationHandler {
  /** One event, with the sinks that do not inherit its empty default. */
  private record Receivers(Method method, List<EventSink> sinks) {}

  private static final List<Method> EVENTS = listEvents();

  private final Map<Method, Receivers> receiversByEvent = new Object2ObjectOpenHashMap<>();

  private CompositeEventSink(List<EventSink> sinks) {
    for (Method event : EVENTS) {
      receiversByEvent.put(event, new Receivers(event, new ArrayList<>()));
    }
    for (EventSink sink : sinks) {
      List<String> names = listOwnMethodNames(sink);
      // The default of an overloaded event calls the other form, so only the name counts.
      EVENTS.stream()
          .filter(event -> names.contains(event.getName()))
          .forEach(event -> getReceivers(event).sinks().add(sink));
    }
  }

  private static List<Method> listEvents() {
    Method[] events = EventSink.class.getMethods();
    AccessibleObject.setAccessible(events, true); // Saves an access check in each call.
    return List.of(events);
  }

  private static List<String> listOwnMethodNames(EventSink sink) {
    return Arrays.stream(sink.getClass().getMethods())
        .filter(method -> method.getDeclaringClass() != EventSink.class)
        .map(Method::getName)
        .toList();
  }

  private Receivers getReceivers(Method event) {
    return Objects.requireNonNull(receiversByEvent.get(event));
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
    Receivers receivers = getReceivers(method);
    try {
      for (int index = 0; index < receivers.sinks().size(); index++) {
        receivers.method().invoke(receivers.sinks().get(index), arguments);
      }
      return null;
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
