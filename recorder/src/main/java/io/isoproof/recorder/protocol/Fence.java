package io.isoproof.recorder.protocol;

/**
 * Which streams may still be appended to. Fences only grow, by {@link #merge}.
 *
 * @param epoch the highest coordinator epoch; control streams of lower epochs are closed
 * @param owner the random ID of the coordinator that claimed {@code epoch}, or {@link #NO_OWNER} if
 *     none or several did
 * @param sealEpoch the highest epoch that began to seal the run, or 0. Sealing closes all worker
 *     streams and that epoch's control stream
 */
public record Fence(int epoch, long owner, int sealEpoch) {
  public static final long NO_OWNER = 0;
  public static final Fence NONE = new Fence(0, NO_OWNER, 0);

  public Fence merge(Fence other) {
    long mergedOwner = epoch > other.epoch ? owner : other.owner;
    if (epoch == other.epoch && owner != other.owner) {
      mergedOwner = NO_OWNER;
    }
    return new Fence(
        Math.max(epoch, other.epoch), mergedOwner, Math.max(sealEpoch, other.sealEpoch));
  }

  public boolean isClosed(int stream) {
    if (!StreamIds.isControl(stream)) {
      return sealEpoch > 0;
    }
    int streamEpoch = StreamIds.getEpoch(stream);
    return streamEpoch < epoch || streamEpoch <= sealEpoch;
  }
}
