package io.kinetra.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the boundaries between packages that the Maven modules do not already enforce. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("io.kinetra");

  /** Each row is a package below {@code io.kinetra} and the packages that it must not use. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      core.codec,      core.transport core.control.membership core.model core.control.lease core.data.link core.data.registry core.actor
      core.transport,  core.control.membership core.control.lease core.data.link core.data.registry core.actor
      core.control.membership, core.control.lease core.data.link core.data.registry core.data.routing core.actor
      core.model,       core.data.registry core.data.routing core.actor
      core.control.lease,      core.data.registry core.data.routing core.actor
      core.data.link,       core.control.membership core.control.lease core.data.registry core.data.routing core.actor
      core.data.registry,   core.control.membership core.control.lease
      core.data.routing,    core.control.membership core.control.lease
      core.actor,      core.control core.data core.wire
      scenario,        workload trace verify
      workload,        verify.check core.control.lifecycle core.data.link core.data.registry core.data.routing core.actor
      trace,           workload
      sim,             node cli
      node,            sim verify scenario trace workload cli
      """)
  void keepsLayersApart(String layer, String forbiddenLayers) {
    String[] forbiddenPackages =
        Stream.of(forbiddenLayers.split(" "))
            .map(name -> "io.kinetra." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("io.kinetra." + layer + "..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(forbiddenPackages)
        .check(CLASSES);
  }

  @Test
  void findsNoCycleAmongPackages() {
    slices().matching("io.kinetra.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void keepsDeterministicCodeFreeOfMutableStatics() {
    fields()
        .that()
        .areStatic()
        .and()
        .areDeclaredInClassesThat()
        .resideInAnyPackage(
            "io.kinetra.api..",
            "io.kinetra.core..",
            "io.kinetra.scenario..",
            "io.kinetra.trace..",
            "io.kinetra.workload..",
            "io.kinetra.verify..",
            "io.kinetra.sim..")
        .should()
        .beFinal()
        .check(CLASSES);
  }

  @Test
  void avoidsJavaSerialization() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.io\\.Object(In|Out)putStream")
        .check(CLASSES);
  }
}
