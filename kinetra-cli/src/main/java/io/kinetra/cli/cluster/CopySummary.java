package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kinetra.core.model.AckLevel;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The replicated actors of the nodes that answered.
 *
 * @param ackLevel the lowest level of any node; null if none hosts a replicated kind
 */
record CopySummary(@Nullable AckLevel ackLevel, long actorCount, long uncopiedCount) {
  static CopySummary of(List<JsonNode> statuses) {
    AckLevel lowest = null;
    long actorCount = 0;
    long uncopiedCount = 0;
    for (JsonNode status : statuses) {
      for (JsonNode row : status.at("/data/copies")) {
        AckLevel level = AckLevel.valueOf(row.path("ack_level").asText());
        lowest = lowest == null || level.compareTo(lowest) < 0 ? level : lowest;
        actorCount += row.path("record_count").asLong();
        uncopiedCount += row.path("uncopied_count").asLong();
      }
    }
    return new CopySummary(lowest, actorCount, uncopiedCount);
  }

  Optional<String> describe() {
    return Optional.ofNullable(ackLevel)
        .map(
            level ->
                ("Replicated actors: " + actorCount + ", of which " + uncopiedCount)
                    + " lack a copy; acks come from "
                    + (level == AckLevel.STORE ? "the store" : "another " + formatLevel(level)));
  }

  void addTo(ObjectNode report) {
    if (ackLevel != null) {
      report
          .putObject("replication")
          .put("ack_level", formatLevel(ackLevel))
          .put("actor_count", actorCount)
          .put("uncopied_count", uncopiedCount);
    }
  }

  private static String formatLevel(AckLevel level) {
    return level.name().toLowerCase(Locale.ROOT);
  }
}
