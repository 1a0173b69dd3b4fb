package io.isoproof.systemtests;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES = new ClassFileImporter().importPackages("io.isoproof");

  @ParameterizedTest
  @CsvSource({"api, api", "databases, api", "history, history", "proof, history"})
  void moduleUsesOnlyItsDependency(String module, String dependency) {
    String modulePackage = "io.isoproof." + module + "..";

    noClasses()
        .that()
        .resideInAPackage(modulePackage)
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.isoproof..")
                .and(resideOutsideOfPackages(modulePackage, "io.isoproof." + dependency + "..")))
        .check(CLASSES);
  }

  @Test
  void checkerHasNoNetworkCode() {
    noClasses()
        .that()
        .resideInAPackage("io.isoproof.checker..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "io.netty..", "io.isoproof.transport..")
        .check(CLASSES);
  }
}
