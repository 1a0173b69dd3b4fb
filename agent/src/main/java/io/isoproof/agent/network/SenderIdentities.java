package io.isoproof.agent.network;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the sockets of a machine's processes apart. Each node and worker process gets a group ID,
 * and each node also a cgroup, which it keeps if it changes its user. A service manager can replace
 * both, so the identity of a node's running server is observed too. Not thread-safe.
 */
final class SenderIdentities {
  private record SavedGroups(Map<String, Long> groupIds, @Nullable String controlGroupPrefix) {}

  private record Identity(long groupId, String controlGroup) {
    static Optional<Identity> readFrom(ProcessEntry process) {
      return process
          .readGroupId()
          .map(id -> new Identity(id, process.readControlGroup().orElse("/")));
    }
  }

  /**
   * An nftables match that selects the sockets of only one node.
   *
   * @param id what the kernel compares, so that equal values need no new rule
   */
  record Match(String expression, Object id, boolean usesControlGroup) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(SenderIdentities.class);

  private final Path file;
  private final Identity agentIdentity =
      Identity.readFrom(ProcessEntry.readCurrent()).orElseThrow();
  private final Optional<ControlGroups> controlGroups = ControlGroups.findHierarchy();
  private final Map<String, Long> groupIds = new HashMap<>();
  private final Map<String, Identity> observedIdentities = new HashMap<>();
  private final String controlGroupPrefix;

  SenderIdentities(Path stateDirectory) throws IOException {
    file = stateDirectory.resolve("groups.json");
    SavedGroups saved =
        Files.exists(file)
            ? DurableFiles.readJson(file, SavedGroups.class)
            : new SavedGroups(Map.of(), null);
    groupIds.putAll(saved.groupIds());
    controlGroupPrefix =
        Optional.ofNullable(saved.controlGroupPrefix())
            .filter(
                prefix ->
                    findControlGroupId(String.valueOf(Path.of(prefix).getParent())).isPresent())
            .orElse(
                Path.of(agentIdentity.controlGroup(), "isoproof-" + UUID.randomUUID() + "-")
                    .toString());
  }

  static List<String> createGroupPrefix(long groupId) {
    return List.of("setpriv", "--regid=" + groupId, "--keep-groups");
  }

  /** Returns the group ID of each prepared sender. */
  Map<String, Long> getGroupIds() {
    return Collections.unmodifiableMap(groupIds);
  }

  /** Returns the command prefix that gives sender {@code name} its identity. */
  List<String> assignIdentity(String name, long groupId, boolean isNode) throws IOException {
    Map<String, Long> updated = new HashMap<>(groupIds);
    updated.put(name, groupId);
    if (!updated.equals(groupIds)) { // A restart must also work on a full disk.
      DurableFiles.writeJson(file, new SavedGroups(updated, controlGroupPrefix));
      groupIds.put(name, groupId);
    }
    Identity identity = getAssignedIdentity(name);
    if (isNode && controlGroups.isPresent()) {
      try {
        Files.createDirectories(controlGroups.get().resolveGroup(identity.controlGroup()));
      } catch (IOException e) {
        LOGGER.warn("Only its group ID identifies the packets of {}: {}", name, e.toString());
      }
    }
    return createCommandPrefix(identity);
  }

  void observeIdentity(String name, ProcessEntry server) {
    Identity.readFrom(server).ifPresent(identity -> observedIdentities.put(name, identity));
  }

  /** Returns the command prefix that imitates the process of {@code name} as it really runs. */
  List<String> createProbePrefix(String name) {
    return createCommandPrefix(getActualIdentity(name));
  }

  private List<String> createCommandPrefix(Identity identity) {
    return Commands.concatenate(
        controlGroups
            .filter(groups -> groups.findId(identity.controlGroup()).isPresent())
            .map(groups -> groups.createCommandPrefix(identity.controlGroup()))
            .orElse(List.of()),
        createGroupPrefix(identity.groupId()));
  }

  private Identity getAssignedIdentity(String name) {
    return new Identity(Objects.requireNonNull(groupIds.get(name)), controlGroupPrefix + name);
  }

  private Identity getActualIdentity(String name) {
    return observedIdentities.getOrDefault(name, getAssignedIdentity(name));
  }

  /** Returns the matches for all processes of node {@code name}. */
  List<Match> listMatches(String name) {
    return Stream.concat(
            listMatches(name, getAssignedIdentity(name)).stream(), listServerMatches(name).stream())
        .distinct()
        .toList();
  }

  private List<Match> listMatches(String name, Identity identity) {
    List<Identity> others = new ArrayList<>(List.of(agentIdentity));
    observedIdentities.forEach(
        (otherName, other) -> {
          if (!otherName.equals(name)) {
            others.add(other);
          }
        });
    List<Match> matches = new ArrayList<>();
    if (identity.groupId() != 0
        && others.stream().noneMatch(other -> other.groupId() == identity.groupId())) {
      matches.add(new Match(formatGroupMatch(identity.groupId()), identity.groupId(), false));
    }
    String group = identity.controlGroup();
    if (others.stream().noneMatch(other -> Path.of(other.controlGroup()).startsWith(group))) {
      findControlGroupId(group)
          .ifPresent(
              id ->
                  matches.add(new Match(controlGroups.orElseThrow().formatMatch(group), id, true)));
    }
    return matches;
  }

  /** Returns the matches that select the server of node {@code name} as it really runs. */
  List<Match> listServerMatches(String name) {
    return listMatches(name, getActualIdentity(name));
  }

  static String formatGroupMatch(long groupId) {
    return "meta skgid " + groupId;
  }

  private Optional<Object> findControlGroupId(String group) {
    return controlGroups.flatMap(groups -> groups.findId(group));
  }

  /** Deletes the nodes' cgroups. The kernel keeps those of nodes that are left running. */
  void deleteControlGroups() {
    for (String name : groupIds.keySet()) {
      controlGroups.ifPresent(
          groups -> groups.resolveGroup(controlGroupPrefix + name).toFile().delete());
    }
  }
}
