package io.isoproof.checker.inference;

import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.history.MicroOperation;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Finds the elements that the sweep returned although they cannot have committed. Reading one is an
 * anomaly by itself, and a node that lacks only such elements lacks no append. One thread owns an
 * instance.
 */
final class UncommittedElements {
  private final InferenceContext context;
  private final LongFunction<KeyState> stateLoader;

  /** The operations of dead workers' open invocations, which are in no block yet. */
  private final Set<MicroOperation> openOperations;

  UncommittedElements(InferenceContext context, LongFunction<KeyState> stateLoader) {
    this.context = context;
    this.stateLoader = stateLoader;
    openOperations =
        context.history().listOpenInvocations().stream()
            .flatMap(invocation -> invocation.microOperations().stream())
            .collect(Collectors.toSet());
  }

  /** Returns {@code entries}, except those for which the nodes lack only uncommitted elements. */
  List<KeyPage.Entry> selectIncompleteEntries(List<KeyPage.Entry> entries, DigestCoverage digests) {
    Map<Long, LongSet> valuesByKey = new HashMap<>();
    for (KeyPage.Entry entry : entries) {
      LongSet values = listValues(stateLoader.apply(entry.key()));
      if (!values.isEmpty()) {
        valuesByKey.put(entry.key(), values);
      }
    }
    List<KeyPage.Entry> candidates =
        entries.stream().filter(entry -> valuesByKey.containsKey(entry.key())).toList();
    Set<Long> explainedKeys = findIncompleteKeys(candidates, digests, Map.of());
    explainedKeys.removeAll(
        findIncompleteKeys(
            candidates.stream()
                .map(
                    entry ->
                        new KeyPage.Entry(
                            entry.key(),
                            entry.expectedLength()
                                - valuesByKey.getOrDefault(entry.key(), LongSet.of()).size()))
                .toList(),
            digests,
            valuesByKey));
    return entries.stream().filter(entry -> !explainedKeys.contains(entry.key())).toList();
  }

  private Set<Long> findIncompleteKeys(
      List<KeyPage.Entry> entries, DigestCoverage digests, Map<Long, LongSet> ignoredValuesByKey) {
    return new ServedLengths(context, stateLoader, digests, entries, ignoredValuesByKey)
        .selectIncompleteKeys();
  }

  private LongSet listValues(KeyState state) {
    LongSet values = new LongOpenHashSet(0);
    for (int element = 0; element < state.elements.size(); element++) {
      long append = state.elements.getAppend(element);
      long value = state.elements.getValue(element);
      boolean isUncommitted =
          append == Append.UNKNOWN
              ? !openOperations.contains(new MicroOperation.Append(state.key, value))
              : !Append.mayCommit(append) && !context.settings().permitsDirtyReads();
      if (isUncommitted && state.isSwept(element)) {
        values.add(value);
      }
    }
    return values;
  }
}
