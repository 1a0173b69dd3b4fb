package io.isoproof.checker.inference;

import io.isoproof.checker.inference.archive.ArchiveHandle;
import io.isoproof.checker.inference.archive.ArchiveIndex;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.history.digest.KeyRanges;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Selects the archived keys that the sweep may have missed, or read incompletely. If every range is
 * swept or has a digest, that needs no scan of the archive. Immutable.
 *
 * @param excludedKeys by partition, the keys that a digest leaves out
 * @param laterKeys by partition, {@link DigestCoverage#streamLaterKeys}
 * @param needsScan whether other keys may be unswept too
 */
record UnfinishedKeys(
    InferenceContext context,
    DigestCoverage digests,
    List<LongList> excludedKeys,
    List<LongList> laterKeys,
    boolean needsScan) {

  /** Selects at least the keys of the clusters that satisfy {@code isSelectedCluster}. */
  static UnfinishedKeys selectKeys(
      InferenceContext context,
      KeyPartitions keys,
      DigestCoverage digests,
      IntPredicate isSelectedCluster) {
    return new UnfinishedKeys(
        context,
        digests,
        keys.splitKeys(digests.streamExcludedKeys(isSelectedCluster)),
        keys.splitKeys(digests.streamLaterKeys()),
        context.hasSweep()
            && (!context.settings().expectsDigests()
                || keys.sumArchivedKeys()
                    .streamUnsweptRanges()
                    .filter(range -> isSelectedCluster.test(KeyRanges.findCluster(range)))
                    .anyMatch(range -> !digests.hasDigest(range))));
  }

  /** Returns a superset of one partition's archived keys that need finishing. */
  LongSet listKeys(int partitionIndex, ArchiveIndex index) {
    LongSet keys =
        index.listUnfinishedKeys(
            context.graph().getObservedRanks(), needsScan ? key -> !digests.coversKey(key) : null);
    excludedKeys
        .get(partitionIndex)
        .longStream()
        .filter(key -> ArchiveHandle.isUnswept(index.getEntry(key)))
        .forEach(keys::add);
    laterKeys
        .get(partitionIndex)
        .longStream()
        .filter(key -> ArchiveHandle.isArchived(index.getEntry(key)))
        .forEach(keys::add);
    return keys;
  }
}
