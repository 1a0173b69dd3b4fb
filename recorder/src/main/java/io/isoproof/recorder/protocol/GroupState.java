package io.isoproof.recorder.protocol;

/**
 * What a process knows about the recorder group. It only grows, and merging is commutative and
 * idempotent, so it can spread through messages in any order.
 *
 * @param established true once a majority of recorders completed their first start. From then on, a
 *     majority of empty disks means data loss instead of a new run
 */
public record GroupState(
    CrashVector vector,
    Fence fence,
    SealedLengths seal,
    boolean established,
    ClosedStreams closedStreams) {
  public static GroupState createInitial(int recorderCount) {
    return new GroupState(
        CrashVector.createInitial(recorderCount),
        Fence.NONE,
        SealedLengths.NONE,
        false,
        ClosedStreams.NONE);
  }

  public GroupState merge(GroupState other) {
    return new GroupState(
        vector.merge(other.vector),
        fence.merge(other.fence),
        other.seal.epoch() > seal.epoch() ? other.seal : seal,
        established || other.established,
        closedStreams.merge(other.closedStreams));
  }

  /** Returns whether the writer of {@code stream} may append no more batches. */
  public boolean isClosed(int stream) {
    return fence.isClosed(stream) || closedStreams.isClosed(stream);
  }

  public GroupState withVector(CrashVector newVector) {
    return new GroupState(newVector, fence, seal, established, closedStreams);
  }

  public GroupState withEstablished() {
    return new GroupState(vector, fence, seal, true, closedStreams);
  }

  public GroupState withClosedStreams(ClosedStreams newClosedStreams) {
    return new GroupState(vector, fence, seal, established, newClosedStreams);
  }
}
