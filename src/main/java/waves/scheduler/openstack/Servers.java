package waves.scheduler.openstack;

import static waves.scheduler.openstack.CloudClient.Service.NOVA;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A copy of the servers that Nova has on hosts, and of their groups. One thread uses it. */
final class Servers {
  /** A change may show this much later than its time stamp, which another machine's clock made. */
  private static final Duration OVERLAP = Duration.ofSeconds(20);

  /** A whole list makes up for any change that was missed all the same. A slow one is rarer. */
  private static final Duration WHOLE_EVERY = Duration.ofMinutes(10);

  /** Deleting a group changes no server. A slow list of them is rarer. */
  private static final Duration GROUPS_EVERY = Duration.ofSeconds(15);

  private static final String LIST = "/servers/detail?all_tenants=1";

  /** A server group. One that allows several servers on a host counts as soft. */
  record Group(String id, String name, String policy, List<String> members) {
    static Group of(JsonNode json) {
      boolean several = json.at("/rules/max_server_per_host").asInt() > 1;
      return new Group(
          json.path("id").asText(),
          json.path("name").asText(),
          (several ? "soft-" : "") + json.path("policy").asText(),
          json.path("members").valueStream().map(JsonNode::asText).sorted().toList());
    }
  }

  private final CloudClient cloud;
  private final Stopwatch age;
  private final Map<String, Server> byId = new LinkedHashMap<>();
  private final Map<String, Group> groupByMember = new HashMap<>();
  private final SetMultimap<String, String> idsByDomain = HashMultimap.create(16, 1);
  private final Set<String> changed = new LinkedHashSet<>();

  /** What Nova's clock showed when {@link #age} began, or earlier, as its time stamps prove. */
  private Instant origin = Instant.EPOCH;

  private Duration listedAt = Duration.ZERO;
  private Duration wholeDueAt = Duration.ZERO;
  private Duration groupsDueAt = Duration.ZERO;

  Servers(CloudClient cloud, Ticker ticker) {
    this.cloud = cloud;
    age = Stopwatch.createStarted(ticker);
  }

  Map<String, Server> byId() {
    return byId;
  }

  /** Each cell numbers its own servers, so their names in libvirt may repeat. */
  boolean hasNamesake(Server server) {
    return idsByDomain.get(server.domain()).size() > 1;
  }

  @Nullable Group groupOf(String id) {
    return groupByMember.get(id);
  }

  /**
   * Asks Nova, and returns the ids of the servers that have come, gone or changed since it last
   * returned.
   */
  Set<String> refresh() throws IOException {
    Duration began = age.elapsed();
    boolean whole = began.compareTo(wholeDueAt) >= 0;
    Map<String, Server> listed = new LinkedHashMap<>();
    var withheld = new AtomicBoolean();
    var stamps = new TreeSet<>(Set.of(Instant.EPOCH));
    cloud.list(
        whole
            ? LIST
            : LIST
                + "&changes-since="
                + origin.plus(listedAt).minus(OVERLAP).truncatedTo(ChronoUnit.SECONDS),
        "servers",
        json -> {
          listed.put(json.path("id").asText(), Server.of(json));
          if (json.has("hostId") && !json.has(Server.DOMAIN)) {
            withheld.set(true);
          }
          if (json.hasNonNull("updated")) {
            stamps.add(Instant.parse(json.get("updated").asText()));
          }
        });
    if (withheld.get()) {
      throw new IOException(
          "Nova does not show its servers' hosts to this user, who needs the role admin");
    } else if (whole) {
      readGroups();
      // A list leaves out the servers of a cell that is down.
      for (String id : List.copyOf(Sets.difference(byId.keySet(), listed.keySet()))) {
        if (cloud.find(NOVA, Server.path(id)) == null) {
          remove(id);
        }
      }
    } else if (!groupByMember.isEmpty() && began.compareTo(groupsDueAt) >= 0) {
      readGroups();
    }
    for (Server server : listed.values()) {
      take(server, whole);
    }
    // A stamp from the future would hide every change until then.
    origin =
        Comparators.max(origin, Comparators.min(stamps.last(), Instant.now()).minus(age.elapsed()));
    listedAt = began;
    if (whole) {
      wholeDueAt = nextAfter(began, WHOLE_EVERY);
    }
    Set<String> news = new LinkedHashSet<>(changed);
    changed.clear();
    return news;
  }

  /** A read that began then, and has just ended, takes at most a twentieth of the time. */
  private Duration nextAfter(Duration began, Duration every) {
    return began.plus(Comparators.max(every, age.elapsed().minus(began).multipliedBy(20)));
  }

  /** Follows a server that a whole list leaves out, as it does one that is soft-deleted. */
  void adopt(Server server) throws IOException {
    take(server, /* groupsAreRead= */ false);
  }

  private void take(Server server, boolean groupsAreRead) throws IOException {
    if (server.isOutline()) {
      return;
    } else if (server.status().equals("DELETED") || server.host().isEmpty()) {
      remove(server.id());
      return;
    }
    if (!groupsAreRead && !byId.containsKey(server.id())) {
      readGroupOf(server.id());
    }
    Server before = byId.put(server.id(), server);
    if (before == null) {
      idsByDomain.put(server.domain(), server.id());
      changeWithMates(server);
    } else if (!before.equals(server)) {
      changed.add(server.id());
    }
  }

  private void remove(String id) {
    if (byId.remove(id) instanceof Server gone) {
      changeWithMates(gone);
      idsByDomain.remove(gone.domain(), id);
    }
  }

  private void changeWithMates(Server server) {
    changed.addAll(idsByDomain.get(server.domain()));
    if (groupOf(server.id()) instanceof Group group) {
      changed.addAll(group.members());
    }
  }

  /** This list has no links to its next page. */
  private void readGroups() throws IOException {
    Duration began = age.elapsed();
    Map<String, Group> groups = new HashMap<>();
    for (int offset = -1; offset < groups.size(); ) {
      offset = groups.size();
      cloud.list(
          "/os-server-groups?all_projects=True&offset=" + offset,
          "server_groups",
          json -> groups.put(json.path("id").asText(), Group.of(json)));
    }
    groupByMember
        .entrySet()
        .removeIf(entry -> {
          boolean gone =
              !groups.containsKey(entry.getValue().id()) || !byId.containsKey(entry.getKey());
          if (gone) {
            changed.add(entry.getKey());
          }
          return gone;
        });
    groups.values().forEach(this::put);
    groupsDueAt = nextAfter(began, GROUPS_EVERY);
  }

  /** A server joins a group only as it is made. */
  private void readGroupOf(String id) throws IOException {
    if (cloud.find(NOVA, Server.path(id)) instanceof JsonNode shown) {
      for (JsonNode group : shown.at("/server/server_groups")) {
        if (cloud.find(NOVA, "/os-server-groups/" + group.asText()) instanceof JsonNode found) {
          put(Group.of(found.path("server_group")));
        }
      }
    }
  }

  private void put(Group group) {
    for (String member : group.members()) {
      if (groupByMember.put(member, group) == null) {
        changed.add(member);
      }
    }
  }
}
