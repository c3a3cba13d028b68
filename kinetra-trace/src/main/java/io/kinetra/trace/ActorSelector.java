package io.kinetra.trace;

import java.util.ArrayList;
import java.util.List;

/**
 * An actor as a user names it: {@code NAME}, which may exist in several kinds, or {@code
 * KIND/NAME}. A name may contain a slash itself, so a text with one selects both readings.
 */
public record ActorSelector(String text) {
  /** Returns the names, without a kind, that the text may stand for. */
  public List<String> listNames() {
    List<String> names = new ArrayList<>(List.of(text));
    for (int slash = text.indexOf('/'); slash >= 0; slash = text.indexOf('/', slash + 1)) {
      names.add(text.substring(slash + 1));
    }
    return names;
  }

  /** Returns the id of the workload name that it selects, or {@link WorkloadNames#NO_ID}. */
  public long findWorkloadId() {
    String name = ActorName.parse(text).name();
    return matches(WorkloadNames.KIND_NAME, name) ? WorkloadNames.parse(name) : WorkloadNames.NO_ID;
  }

  public boolean matches(String kindName, String name) {
    return text.equals(name)
        || (text.length() == kindName.length() + 1 + name.length()
            && text.equals(kindName + "/" + name));
  }

  /** Returns whether {@code event} is a transition, caller, step or exception of this actor. */
  public boolean matches(TraceEvent event) {
    ActorName actor = ActorName.find(event);
    return actor != null && matches(actor.kindName(), actor.name());
  }
}
