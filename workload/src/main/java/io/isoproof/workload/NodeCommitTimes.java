package io.isoproof.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Collects one process's {@link WorkerStatus#nodeCommits}. The first commit after a gap may be the
 * only evidence that a restarted server had completed its start, so it must survive a crash of this
 * process or of the coordinator. Thread-safe.
 */
public final class NodeCommitTimes {
  private static final long MIN_GAP_MILLIS = 1_000;

  private record Commits(NodeCommits firstAfterGap, NodeCommits last) {}

  private final Map<String, Commits> commitsByNode = new ConcurrentHashMap<>();
  private final Set<NodeCommits> reportedCommits = new HashSet<>();

  /** Returns whether {@code commit} is its node's first after a gap, and is to be reported now. */
  public boolean addCommit(NodeCommits commit) {
    return commitsByNode
        .merge(commit.node(), new Commits(commit, commit), NodeCommitTimes::mergeCommits)
        .firstAfterGap()
        .equals(commit);
  }

  private static Commits mergeCommits(Commits earlier, Commits added) {
    return added.last().lastEndMillis() - earlier.last().lastEndMillis() >= MIN_GAP_MILLIS
        ? added
        : new Commits(earlier.firstAfterGap(), earlier.last().mergeCommits(added.last()));
  }

  /** Returns each node's last commit, or its first after a gap if an earlier call had the last. */
  public synchronized List<NodeCommits> takeCommits() {
    List<Commits> current = List.copyOf(new TreeMap<>(commitsByNode).values());
    List<NodeCommits> result =
        current.stream()
            .map(
                commits ->
                    reportedCommits.contains(commits.last())
                        ? commits.firstAfterGap()
                        : commits.last())
            .toList();
    reportedCommits.clear();
    current.forEach(commits -> reportedCommits.add(commits.last()));
    return result;
  }
}
