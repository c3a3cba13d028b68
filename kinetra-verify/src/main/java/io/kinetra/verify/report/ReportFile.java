package io.kinetra.verify.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.config.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The report that a run leaves in its output directory, with what merging it needs. */
public record ReportFile(int formatVersion, Report report) {
  public static final String NAME = "report.json";
  private static final int FORMAT_VERSION = 1;
  private static final List<String> REQUIRED_FIELDS =
      List.of(
          "name",
          "trace_digest",
          "violations",
          "inconclusive_reasons",
          "warnings",
          "first_overlaps",
          "requests",
          "lookups",
          "membership",
          "actors",
          "coverage",
          "load");

  public static void write(Path directory, Report report) throws IOException {
    Report.MAPPER.writeValue(
        directory.resolve(NAME).toFile(), new ReportFile(FORMAT_VERSION, report));
  }

  /** Reads a report from its file or from the directory that holds it. */
  public static Report read(Path path) throws IOException {
    Path file = Files.isDirectory(path) ? path.resolve(NAME) : path;
    if (!Files.isRegularFile(file)) {
      throw new BadInputException(file + " does not exist; a run on real processes writes it");
    }
    try {
      JsonNode root = Report.MAPPER.readTree(file.toFile());
      if (root.path("format_version").asInt() != FORMAT_VERSION) {
        throw new BadInputException(
            file + " is not a run's " + NAME + " of format_version=" + FORMAT_VERSION);
      }
      for (String field : REQUIRED_FIELDS) {
        if (!root.path("report").hasNonNull(field)) {
          throw new BadInputException(file + " is malformed: report." + field + " is missing");
        }
      }
      return Report.MAPPER.readerFor(ReportFile.class).<ReportFile>readValue(root).report();
    } catch (JsonProcessingException e) {
      throw new BadInputException(file + " is malformed: " + e.getOriginalMessage());
    }
  }
}
