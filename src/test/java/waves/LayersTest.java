package waves;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.control.ledger.Ledger;
import waves.control.ledger.tables.RowTable;
import waves.control.proto.Membership;
import waves.control.proto.RequestedVm;
import waves.control.replica.StoredLedger;

/** Dependencies point one way, and the decisions stay apart from the world that they act on. */
class LayersTest {
  private static final List<String> TOP_DOWN =
      List.of(
          "cli",
          "lab",
          "startup",
          "simulation",
          "audit",
          "world",
          "scheduler",
          "report",
          "agent",
          "net",
          "control",
          "planner",
          "site",
          "released");

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("waves");

  @Test
  void everyClassIsInALayer() {
    classes().should().resideInAnyPackage(packages(TOP_DOWN.stream())).check(PRODUCT);
  }

  @Test
  void noLayerUsesOneAboveIt() {
    for (int i = 1; i < TOP_DOWN.size(); i++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(Stream.of(TOP_DOWN.get(i))))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(TOP_DOWN.stream().limit(i)))
          .allowEmptyShould(true)
          .check(PRODUCT);
    }
  }

  @Test
  void noPackagesFormACycle() {
    slices().matching("waves.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void theDriversShareOnlyWhatIsInTheQemuPackage() {
    for (String driver : List.of("waves.agent.bare..", "waves.agent.libvirt..")) {
      noClasses()
          .that(resideInAPackage("waves.agent..").and(resideOutsideOfPackages(driver)))
          .should()
          .dependOnClassesThat()
          .resideInAPackage(driver)
          .check(PRODUCT);
    }
  }

  /** An entry keeps its meaning only if no change to the product can reach its reader. */
  @Test
  void theFrozenReadersUseNothingOfTheProduct() {
    noClasses()
        .that(resideInAPackage("waves.released.."))
        .should()
        .dependOnClassesThat(
            resideInAPackage("waves..").and(resideOutsideOfPackages("waves.released..")))
        .check(PRODUCT);
  }

  @Test
  void theProductCallsTheFrozenReadersInOnePlace() {
    var product = resideOutsideOfPackages("waves.released..");
    var reader = name(StoredLedger.class.getName());
    var conversion = nameMatching("waves.control.replica.Format5.*");
    noClasses()
        .that(product.and(not(reader)).and(not(conversion)))
        .should()
        .dependOnClassesThat(resideInAPackage("waves.released.."))
        .check(PRODUCT);
    noClasses()
        .that(product)
        .should()
        .dependOnClassesThat(
            resideInAPackage("waves.released.*..")
                .and(resideOutsideOfPackages("waves.released.format5.proto")))
        .check(PRODUCT);
    noClasses()
        .that(conversion)
        .should()
        .dependOnClassesThat(resideInAPackage("waves.released"))
        .check(PRODUCT);
  }

  /** Tests have every library, and an agent that starts from its cache does not. */
  @Test
  void theAgentUsesNoLibraryThatItsStartCacheLeavesOut() {
    noClasses()
        .that(resideInAnyPackage("waves.agent..", "waves.control.host.."))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "it.unimi..", "org.apache..", "io.javalin..", "io.micrometer..", "org.bouncycastle..")
        .check(PRODUCT);
  }

  @Test
  void theAuditUsesNothingThatItJudges() {
    noClasses()
        .that()
        .resideInAPackage("waves.audit..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("waves..")
                .and(resideOutsideOfPackages("waves.audit..", "waves.world..", "waves.site..")))
        .allowEmptyShould(true)
        .check(PRODUCT);
  }

  /**
   * Every change of a row ends in {@link RowTable#put}, so this finds all the ledger's methods that
   * can lead there, and then who calls them from outside. A change that went round the log would
   * make one scheduler differ from the others.
   */
  @Test
  void onlyTheLogChangesASchedulersLedger() {
    Set<String> outside = new TreeSet<>();
    Set<JavaCodeUnit> writers = new HashSet<>();
    Queue<JavaCodeUnit> toFollow =
        new ArrayDeque<>(
            List.of(PRODUCT.get(RowTable.class).getMethod("put", Object.class, Object.class)));
    while (toFollow.poll() instanceof JavaCodeUnit writer) {
      for (JavaAccess<?> call : writer.getAccessesToSelf()) {
        JavaClass caller = call.getOriginOwner();
        if (!caller.getPackageName().startsWith(Ledger.class.getPackageName())) {
          outside.add(
              "%s calls %s.%s"
                  .formatted(
                      caller.getName(), writer.getOwner().getSimpleName(), writer.getName()));
        } else if (writers.add(call.getOrigin())) {
          toFollow.add(call.getOrigin());
        }
      }
    }
    String ofTheLog = "waves\\.control\\.replica\\.\\w+ calls LedgerReplica\\..*";
    String ofANewLedger = ".* calls (LedgerSnapshots\\.restore|Archive\\.open|CloudRows\\.of)";
    String ofAPreviewsCopy = "waves\\.scheduler\\.api\\.WhatIf\\S* calls Ledger\\.apply";
    assertThat(outside)
        .anyMatch(call -> call.matches(ofTheLog))
        .allMatch(call -> call.matches(String.join("|", ofTheLog, ofANewLedger, ofAPreviewsCopy)));
  }

  @Test
  void onlyTheLedgerHasItsTables() {
    noClasses()
        .that(resideOutsideOfPackages("waves.control.ledger.."))
        .should()
        .dependOnClassesThat(resideInAPackage("waves.control.ledger.tables"))
        .check(PRODUCT);
  }

  @Test
  void viewsReadTheRankedRequestsAndNotTheRowsBehindThem() {
    noClasses()
        .that()
        .resideInAPackage("waves.scheduler..")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(RequestedVm.class, Membership.class)
        .check(PRODUCT);
  }

  @Test
  void decisionsHaveNoThreadsSocketsFilesOrClocks() {
    noClasses()
        .that(resideInAnyPackage("waves.control..", "waves.planner.."))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..", "java.nio.channels..", "java.nio.file..", "java.util.concurrent..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Clock.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .check(PRODUCT);
  }

  private static String[] packages(Stream<String> layers) {
    return layers.map(layer -> "waves." + layer + "..").toArray(String[]::new);
  }
}
