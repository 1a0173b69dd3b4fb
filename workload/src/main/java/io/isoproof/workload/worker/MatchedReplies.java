package io.isoproof.workload.worker;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * The replies to one task's reads of whole ranges whose lists have matched the expected digests.
 * Replicas mostly send equal bytes, which need to be decoded and hashed only once
 * (journal/sweep-speed.md). Thread-safe.
 */
final class MatchedReplies {
  private final Set<Fingerprint> fingerprints = ConcurrentHashMap.newKeySet();

  /**
   * Identifies a reply to the read of the range that starts at {@code firstKey}. The polynomials of
   * the two checksums are coprime, so together they are a 64-bit CRC.
   */
  record Fingerprint(long firstKey, int byteCount, int crc32, int crc32c) {
    static Fingerprint compute(long firstKey, ByteBuffer reply) {
      return new Fingerprint(
          firstKey,
          reply.remaining(),
          computeChecksum(new CRC32(), reply),
          computeChecksum(new CRC32C(), reply));
    }

    private static int computeChecksum(Checksum checksum, ByteBuffer reply) {
      checksum.update(reply.duplicate());
      return (int) checksum.getValue();
    }
  }

  void addReply(Fingerprint fingerprint) {
    fingerprints.add(fingerprint);
  }

  boolean containsReply(Fingerprint fingerprint) {
    return fingerprints.contains(fingerprint);
  }
}
