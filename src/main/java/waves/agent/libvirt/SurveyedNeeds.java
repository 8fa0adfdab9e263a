package waves.agent.libvirt;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.disk.Belonging;
import waves.agent.disk.QemuDiskMoves;
import waves.agent.disk.Workers;
import waves.agent.hypervisor.Compatibility.Requirement;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.RememberedDefinitions.Examination;
import waves.agent.storage.Tokens;
import waves.site.Json;

/**
 * Gathers what all of a daemon's domains need of a destination. On a host with many shut-off
 * domains, the needs of each stand for as long as its {@linkplain ShutOffListing examination} does.
 */
final class SurveyedNeeds {
  private static final Logger LOG = LoggerFactory.getLogger(SurveyedNeeds.class);

  private record Term(Need need, Requirement requirement) {
    static Term of(Need need, @Nullable String unlessCopiedFrom) throws IOException {
      return new Term(
          need,
          new Requirement(
              Json.MAPPER.writeValueAsString(need),
              need.words(),
              need.format(),
              need.way(),
              need instanceof SameDiskFolder folder ? folder.store() : null,
              unlessCopiedFrom));
    }
  }

  private record Remembered(Examination examination, List<Term> terms) {}

  private final Attachment attachment;
  private final QemuDiskMoves diskMoves;
  private final ShutOffListing shutOff;
  private final Map<String, Remembered> remembered = new HashMap<>();

  SurveyedNeeds(Attachment attachment, QemuDiskMoves diskMoves, ShutOffListing shutOff) {
    this.attachment = attachment;
    this.diskMoves = diskMoves;
    this.shutOff = shutOff;
  }

  /** By requirement, the domains that have it. */
  Map<Requirement, List<String>> ofAll() throws IOException {
    return Workers.await(Workers.begin(this::gather));
  }

  /** A question that comes meanwhile waits, and then finds most of its answers remembered. */
  private synchronized Map<Requirement, List<String>> gather() throws IOException {
    Map<Requirement, List<String>> found = new LinkedHashMap<>();
    try (Libvirt libvirt = attachment.connect()) {
      Need.Host host = attachment.host(libvirt);
      List<Domain> domains = libvirt.all();
      remembered.keySet().retainAll(domains.stream().map(Domain::name).collect(toSet()));
      for (Domain domain : domains) {
        for (Term term : termsOf(domain, host)) {
          if (term.need instanceof SameVolume same && !found.containsKey(term.requirement)) {
            Tokens.announce(same.volume(), host.volumes());
          }
          found.computeIfAbsent(term.requirement, _ -> new ArrayList<>()).add(domain.name());
        }
      }
    }
    return found;
  }

  private List<Term> termsOf(Domain domain, Need.Host host) throws IOException {
    Examination standing = shutOff.standingFor(domain).orElse(null);
    if (remembered.get(domain.name()) instanceof Remembered last
        && last.examination.equals(standing)) {
      return last.terms;
    }
    Libvirt libvirt = host.libvirt();
    List<Term> terms = new ArrayList<>();
    try {
      if (domain.isActive()
          && (libvirt.state(domain).isUnfinished()
              || libvirt.unansweredFor(domain).compareTo(LibvirtGuest.HUNG_AFTER) > 0)) {
        return terms; // libvirt would hold back its definition.
      }
      for (Need need : new Needs(host, domain, belongingsOf(domain)).forSurvey()) {
        terms.add(Term.of(need, null));
      }
      for (var base : LocalBases.of(host, domain).entries()) {
        terms.add(Term.of(base.getValue(), base.getKey()));
      }
      if (standing != null) {
        remembered.put(domain.name(), new Remembered(standing, terms));
      }
    } catch (Refused | GuestRefusedException e) {
      // Its destination still asks, before it starts a copy.
      LOG.warn("cannot tell the needs of vm={} cause=\"{}\"", domain.name(), e.getMessage());
    }
    return terms;
  }

  /** A guest whose storage hangs is asked about as if it brought nothing, until that answers. */
  private List<Belonging> belongingsOf(Domain domain) {
    try {
      return diskMoves.belongings(domain.name());
    } catch (IOException e) {
      LOG.debug("cannot find the belongings of {}", domain.name(), e);
      return List.of();
    }
  }
}
