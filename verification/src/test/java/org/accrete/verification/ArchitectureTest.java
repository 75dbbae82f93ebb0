package org.accrete.verification;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.plan.ScalarOperator;
import org.junit.jupiter.api.Test;

/** Holds the modules to their boundaries. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.accrete");

  private static final JavaClasses PRODUCT =
      CLASSES.that(
          DescribedPredicate.not(
              resideInAnyPackage("org.accrete.verification..", "org.accrete.benchmarks..")));

  /**
   * What the simulator runs, and so must get its world through the seams. {@link SecretHash} throws
   * dice, but nothing that can be observed depends on them.
   */
  private static final DescribedPredicate<JavaClass> CORE =
      resideInAnyPackage(
              "org.accrete.core..",
              "org.accrete.compiler..",
              "org.accrete.runtime..",
              "org.accrete.storage..",
              "org.accrete.control..")
          .and(DescribedPredicate.not(resideInAnyPackage("org.accrete.storage.local..")))
          .and(DescribedPredicate.not(JavaClass.Predicates.belongToAnyOf(SecretHash.class)));

  private static final String OUTSIDE_WORLD =
      String.join(
          "|",
          "java\\.(net|nio\\.file|nio\\.channels)\\..*",
          "java\\.io\\.(File.*|RandomAccessFile)",
          "(javax\\.net|io\\.netty|org\\.apache\\.ratis)\\..*",
          "java\\.lang\\.(Thread|Thread\\$.*|Process.*)",
          "java\\.util\\.(Timer|concurrent\\.(.*Executor(s|Service)|ForkJoin.*|ThreadLocalRandom))",
          "java\\.(time\\.Clock|security\\.SecureRandom)");

  private static final String UNREPEATABLE_CALLS =
      String.join(
          "|",
          "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)\\(.*",
          "java\\.time\\..*\\.(now|system)\\(.*",
          "java\\.(lang\\.Math\\.random|util\\.UUID\\.randomUUID)\\(\\)",
          "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
          "java\\.util\\..*\\.(parallel\\w*|orTimeout|completeOnTimeout|park\\w*)\\(.*",
          "java\\.util\\..*Async\\((?!.*Executor).*");

  @Test
  void dependenciesPointOneWay() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy("org.accrete.core..")
        .layer("compiler")
        .definedBy("org.accrete.compiler..")
        .layer("runtime")
        .definedBy("org.accrete.runtime..")
        .layer("storage")
        .definedBy("org.accrete.storage..")
        .layer("control")
        .definedBy("org.accrete.control..")
        .layer("formats")
        .definedBy("org.accrete.formats..")
        .layer("workloads")
        .definedBy("org.accrete.workloads..")
        .layer("server")
        .definedBy("org.accrete.server..")
        .layer("client")
        .definedBy("org.accrete.client..")
        .layer("cli")
        .definedBy("org.accrete.cli..")
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("compiler")
        .mayOnlyAccessLayers("core")
        .whereLayer("formats")
        .mayOnlyAccessLayers("core")
        .whereLayer("workloads")
        .mayOnlyAccessLayers("core")
        .whereLayer("runtime")
        .mayOnlyAccessLayers("core")
        .whereLayer("storage")
        .mayOnlyAccessLayers("core")
        .whereLayer("control")
        .mayOnlyAccessLayers("core", "compiler", "runtime", "storage")
        .whereLayer("server")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("client")
        .mayOnlyAccessLayers("core", "workloads")
        .check(CLASSES);
  }

  @Test
  void noPackagesDependOnEachOther() {
    slices().matching("org.accrete.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void noTwoClassesOfTheProductHaveOneName() {
    Map<String, List<String>> byName =
        PRODUCT.stream()
            .filter(each -> each.isTopLevelClass() && !each.getSimpleName().equals("package-info"))
            .collect(
                groupingBy(
                    JavaClass::getSimpleName,
                    Collectors.mapping(JavaClass::getName, Collectors.toList())));
    assertEquals(List.of(), byName.values().stream().filter(names -> names.size() > 1).toList());
  }

  @Test
  void theCoreHasNoSocketsFilesOrThreads() {
    noClasses()
        .that(CORE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(OUTSIDE_WORLD)
        .check(CLASSES);
  }

  @Test
  void theCoreReadsNoClockAndThrowsNoDice() {
    noClasses()
        .that(CORE)
        .should()
        .callCodeUnitWhere(
            describe(
                "the result differs from run to run",
                call -> call.getTarget().getFullName().matches(UNREPEATABLE_CALLS)))
        .check(CLASSES);
  }

  @Test
  void theReferenceEvaluatorSharesNoEvaluationWithTheEngine() {
    noClasses()
        .that()
        .resideInAPackage("org.accrete.verification.reference..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "org.accrete.runtime..",
                    "org.accrete.compiler.planner..",
                    "org.accrete.core.plan..")
                .and(
                    DescribedPredicate.not(
                        JavaClass.Predicates.belongToAnyOf(ScalarOperator.class))))
        .check(CLASSES);
  }
}
