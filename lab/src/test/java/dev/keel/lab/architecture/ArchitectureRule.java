package dev.keel.lab.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.conditions.ArchConditions;
import dev.keel.client.KeelClient;
import dev.keel.client.internal.InternalClient;
import java.util.List;

/** The rules of Keel's structure. */
@SuppressWarnings("ImmutableEnumChecker") // An ArchRule does not change, but does not say so.
enum ArchitectureRule {
  MODULES_USE_ONLY_THOSE_BELOW(classes().should(new ModuleDependencies())),

  LAB_PARTS_USE_ONLY_THOSE_BELOW(
      classes().that().resideInAPackage("dev.keel.lab..").should(new LabDependencies())),

  THE_CLIENT_API_NAMES_NO_INTERNAL_TYPE(
      classes().that(describe("are API", ApiSignatures::isApi)).should(new ApiSignatures())),

  ONLY_THE_RAFT_PACKAGES_RUN_A_NODE(
      noClasses()
          .that()
          .resideOutsideOfPackages("dev.keel.broker.raft..", "dev.keel.raft..")
          .should()
          .dependOnClassesThat()
          .haveFullyQualifiedName("dev.keel.raft.core.RaftNode")),

  ONLY_THE_EDGES_CHOOSE_THE_REAL_RUNTIME(
      noClasses()
          .that(DescribedPredicate.not(edge()))
          .should()
          .dependOnClassesThat()
          .resideInAPackage("dev.keel.runtime.real..")),

  LOGIC_HAS_NO_THREAD_SOCKET_OR_FILE(
      noClasses().that(logic()).should().dependOnClassesThat(OutsideWorld.TYPES)),

  LOGIC_HAS_NO_CLOCK_OR_CHANCE_OF_ITS_OWN(
      noClasses().that(logic()).should().accessTargetWhere(OutsideWorld.CALLS)),

  /** The one exception is the API's factory method, which must name its implementation. */
  PACKAGES_HAVE_NO_CYCLES(
      slices()
          .matching("dev.keel.(**)")
          .should()
          .beFreeOfCycles()
          .ignoreDependency(KeelClient.class, InternalClient.class)),

  NAMES_SAY_WHAT_A_CLASS_IS(noClasses().should().haveNameMatching(".*(Utils?|Manager|Impl)")),

  SHIPPED_CLASS_NAMES_ARE_UNIQUE(
      classes()
          .that()
          .areTopLevelClasses()
          .and()
          .doNotHaveSimpleName("package-info")
          .and()
          .resideOutsideOfPackages("dev.keel.lab..", "dev.keel.simulator..")
          .should(new UniqueSimpleNames())),

  PACKAGES_EXPLAIN_THEMSELVES(
      classes()
          .should(
              ArchConditions.be(
                  describe(
                      "in a package with a package-info",
                      (JavaClass type) -> type.getPackage().tryGetPackageInfo().isPresent()))));

  private final ArchRule rule;

  ArchitectureRule(ArchRule rule) {
    this.rule = rule.allowEmptyShould(true);
  }

  List<String> breachesIn(JavaClasses classes) {
    return rule.evaluate(classes).getFailureReport().getDetails();
  }

  private static DescribedPredicate<JavaClass> edge() {
    return resideInAnyPackage(
            "dev.keel.runtime.real..",
            "dev.keel.gateway..",
            "dev.keel.kafka..",
            "dev.keel.cli..",
            "dev.keel.lab..")
        .or(
            describe(
                "InternalClient",
                (JavaClass type) ->
                    type.getName()
                        .matches("dev\\.keel\\.client\\.internal\\.InternalClient(\\$.*)?")));
  }

  /** All that must behave the same from the same seed. */
  private static DescribedPredicate<JavaClass> logic() {
    return resideInAnyPackage(
            "dev.keel.common..",
            "dev.keel.protocol..",
            "dev.keel.runtime..",
            "dev.keel.storage..",
            "dev.keel.raft..",
            "dev.keel.broker..",
            "dev.keel.client..")
        .and(DescribedPredicate.not(edge()));
  }
}
