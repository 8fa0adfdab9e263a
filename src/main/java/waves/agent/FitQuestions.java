package waves.agent;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.DiskNames;
import waves.agent.hypervisor.Compatibility;
import waves.agent.hypervisor.Compatibility.Requirement;
import waves.agent.hypervisor.Compatibility.Way;
import waves.agent.hypervisor.HostParts;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.Hypervisor;
import waves.control.proto.Claim;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;
import waves.control.proto.GuestDisk;

/**
 * Tells the leader what this host's guests need and claim, and what the host lacks or has taken. It
 * waits for the hypervisor.
 */
final class FitQuestions {
  private final @Nullable Compatibility driver;
  private final @Nullable HostStorage storage;
  private final @Nullable DiskNames diskNames;
  private final boolean tellsDedicated;

  FitQuestions(Hypervisor hypervisor) {
    driver = hypervisor.capability(Compatibility.class).orElse(null);
    storage = hypervisor.capability(HostStorage.class).orElse(null);
    tellsDedicated = hypervisor.capability(HostParts.class).isPresent();
    diskNames =
        hypervisor
            .capability(HostStorage.class)
            .map(own -> own.storeFolders().get(""))
            .map(DiskNames::new)
            .orElse(null);
  }

  boolean tellsNeeds() {
    return driver != null;
  }

  /** The leader reads the dedicated CPUs and huge pages in the listings when it asks for claims. */
  boolean tellsClaims() {
    return driver != null || diskNames != null || tellsDedicated;
  }

  /** {@code disks} gives each guest's movable disks, as last listed. */
  CpuAnswer answer(CpuQuestion question, Map<String, List<GuestDisk>> disks) throws IOException {
    CpuAnswer.Builder answer =
        CpuAnswer.newBuilder().setId(question.getId()).setFormat(Compatibility.FORMAT);
    if (question.getCpusCount() == 0) {
      if (driver != null && !question.getClaimsOnly()) {
        addNeeds(driver, question.getFormat(), answer);
      }
      addClaims(disks, answer);
    } else if (driver == null) {
      question.getCpusList().forEach(_ -> answer.addObjections(""));
    } else {
      driver
          .objections(question.getCpusList())
          .forEach(why -> answer.addObjections(why.orElse("")));
    }
    return answer.build();
  }

  private void addNeeds(Compatibility driver, int format, CpuAnswer.Builder answer)
      throws IOException {
    Map<Requirement, List<String>> needs =
        Maps.filterKeys(driver.requirements(), need -> need.format() <= format);
    Set<String> shutOff = storage == null ? Set.of() : Set.copyOf(storage.shutOff());
    Iterator<Optional<String>> ownObjections =
        driver
            .objections(
                needs.keySet().stream()
                    .filter(need -> need.way() == Way.OUT_AND_BACK)
                    .map(Requirement::terms)
                    .toList())
            .iterator();
    needs.forEach((need, vms) -> {
      CpuAnswer.Need.Builder told =
          answer
              .addNeedsBuilder()
              .setCpu(need.terms())
              .setWords(need.words())
              .addAllVms(vms.stream().filter(vm -> !shutOff.contains(vm)).toList())
              .addAllShutOffVms(vms.stream().filter(shutOff::contains).toList())
              .setFormat(need.format())
              .setOneWay(need.way() == Way.BACK);
      if (need.way() == Way.OUT_AND_BACK) {
        ownObjections.next().ifPresent(told::setOwnObjection);
      }
      if (need.ifCopiedFrom() instanceof String store) {
        told.setIfCopiedFrom(store);
      }
      if (need.unlessCopiedFrom() instanceof String store) {
        told.setUnlessCopiedFrom(store);
      }
    });
  }

  /** What a running guest claims is free again once that guest has left, so it is not held. */
  private void addClaims(Map<String, List<GuestDisk>> disks, CpuAnswer.Builder answer)
      throws IOException {
    CpuAnswer.Builder found = CpuAnswer.newBuilder();
    if (driver != null) {
      found.mergeFrom(driver.claims());
    }
    if (diskNames != null) {
      found.mergeFrom(diskNames.claims(disks));
    }
    Set<String> claimed =
        found.getClaimsList().stream()
            .filter(claim -> !claim.getShared())
            .map(Claim::getKey)
            .collect(Collectors.toSet());
    answer
        .addAllClaims(found.getClaimsList())
        .addAllHeld(
            found.getHeldList().stream().filter(held -> !claimed.contains(held.getKey())).toList())
        .setIncomplete(found.getIncomplete());
  }
}
