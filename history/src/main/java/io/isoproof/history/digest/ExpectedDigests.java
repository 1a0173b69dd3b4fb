package io.isoproof.history.digest;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * The digests of the longest recorded reads, which the sweep is expected to read again. A range
 * without a digest is recorded as lists.
 *
 * @param batchCounts by worker stream, the batches that hold those reads
 */
public record ExpectedDigests(Map<Integer, Long> batchCounts, List<ListDigest> digests) {
  /** Its JSON form is binary, because a night has 8,000 digests, and each reader needs them all. */
  @JsonValue
  byte[] encodeBytes() {
    ByteWriter output = new ByteWriter();
    output.writeUnsigned(batchCounts.size());
    batchCounts.forEach(
        (streamId, batchCount) -> {
          output.writeSigned(streamId);
          output.writeUnsigned(batchCount);
        });
    output.writeUnsigned(digests.size());
    for (ListDigest digest : digests) {
      output.writeSigned(digest.firstKey());
      output.writeSigned(digest.high());
      output.writeSigned(digest.low());
      output.writeUnsigned(digest.excludedKeys().size());
      digest.excludedKeys().forEach(key -> output.writeSigned(key - digest.firstKey()));
    }
    return output.toByteArray();
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ExpectedDigests decodeBytes(byte[] bytes) {
    ByteReader input = new ByteReader(bytes, 0, bytes.length);
    Map<Integer, Long> batchCounts = new TreeMap<>();
    for (int count = input.readCount("stream count"); count > 0; count--) {
      batchCounts.put(input.readSignedInt(), input.readUnsigned());
    }
    List<ListDigest> digests = new ArrayList<>();
    for (int count = input.readCount("digest count"); count > 0; count--) {
      long firstKey = input.readSigned();
      long high = input.readSigned();
      long low = input.readSigned();
      long[] excludedKeys = new long[input.readCount("excluded key count")];
      Arrays.setAll(excludedKeys, _ -> firstKey + input.readSigned());
      digests.add(new ListDigest(firstKey, high, low, LongArrayList.wrap(excludedKeys)));
    }
    input.requireEnd();
    return new ExpectedDigests(batchCounts, digests);
  }

  /** Returns the digests of one cluster. */
  public ExpectedDigests selectCluster(int clusterIndex) {
    return selectDigests(firstKey -> KeyRanges.findCluster(firstKey) == clusterIndex);
  }

  /** Returns the part of one cluster's digests that a worker needs to read {@code ranges}. */
  public ExpectedDigests selectRanges(Set<Integer> ranges) {
    return selectDigests(firstKey -> ranges.contains(KeyRanges.findRange(firstKey)));
  }

  private ExpectedDigests selectDigests(LongPredicate isSelected) {
    return new ExpectedDigests(
        batchCounts,
        digests.stream().filter(digest -> isSelected.test(digest.firstKey())).toList());
  }
}
