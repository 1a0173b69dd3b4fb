package io.isoproof.systemtests;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"core", "run", "report", "campaign"})
  void moduleDoesNotUseTheAgent(String module) {
    noClasses()
        .that()
        .resideInAPackage("io.isoproof." + module + "..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.isoproof.agent..")
        .check(CLASSES);
  }

  /** The whole-run simulator runs these packages in virtual time, and must see all their I/O. */
  @ParameterizedTest
  @ValueSource(strings = {"run", "phase", "supervisor", "sweep", "fleet", "fault", "placement"})
  void coordinatorLogicDoesItsIoThroughInterfaces(String packageName) {
    noClasses()
        .that()
        .resideInAPackage("io.isoproof.coordinator." + packageName + "..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..",
            "java.nio.channels..",
            "io.netty..",
            "io.isoproof.coordinator.host..",
            "io.isoproof.coordinator.launch..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            ".*\\.(System|Runtime|Thread|ThreadLocalRandom|Executors|ForkJoinPool|Timer|Clock"
                + "|Process|ProcessBuilder|ProcessHandle|File|Files|File(In|Out)putStream|RunFiles|DurableFiles"
                + "|Transport|Connection|StatusClient|CoordinatorOutput|Plugins|DatabasePlugin|Database)")
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the target reads a clock or the machine, or starts a thread",
                access ->
                    access
                        .getTarget()
                        .getFullName()
                        .matches(
                            ".*\\.(now|\\w+Async|\\w+OnTimeout|orTimeout|parallel|parallelStream|random|randomUUID"
                                + "|ControlClient\\.open|openTransport|readMachineTimes|readSecret)\\(.*"
                                + "|.*Random\\.<init>\\(\\)|.*Future\\.(get|join)\\(.*")))
        .check(CLASSES);
  }

  @Test
  void noModuleHasAPackageCycle() {
    slices().matching("io.isoproof.(**)").should().beFreeOfCycles().check(CLASSES);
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
