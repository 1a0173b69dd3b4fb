package io.isoproof.recorder.protocol;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.InvocationCounts;
import java.util.List;

/** A message of the recording protocol. Handling any message twice, or late, is safe. */
public sealed interface Message {
  /**
   * Writer to recorder: consecutive batches. Without batches it is a probe.
   *
   * @param firstRetainedSequence the first batch that the writer can still send. All earlier ones
   *     are recorded
   * @param attempt counts the writer's retransmissions to this recorder; echoed
   * @param invocationCounts the invocations in the stream's recorded batches
   * @param sendStamp the writer's clock; echoed
   */
  record Append(
      CrashVector vector,
      int stream,
      long firstSequence,
      List<byte[]> batches,
      long firstRetainedSequence,
      int attempt,
      InvocationCounts invocationCounts,
      long sendStamp)
      implements Message {
    public Append withAttempt(int newAttempt) {
      return new Append(
          vector,
          stream,
          firstSequence,
          batches,
          firstRetainedSequence,
          newAttempt,
          invocationCounts,
          sendStamp);
    }
  }

  /**
   * Active recorder to writer: the reply to an {@link Append}.
   *
   * @param length the number of the stream's batches on the recorder's disk
   * @param invocationCounts the recorded invocations of all streams
   * @param workloadEnded whether a coordinator has announced the end of the workload
   */
  record Acknowledgement(
      int recorder,
      CrashVector vector,
      AppendResult result,
      long length,
      int attempt,
      InvocationCounts invocationCounts,
      FlowControl flowControl,
      long sendStamp,
      long arrivalReading,
      long replyReading,
      boolean workloadEnded)
      implements Message {}

  /**
   * Writer to relay: forward {@code append} to each of {@code targets}.
   *
   * @param route the relay's index among the writer's relays; echoed
   */
  record RelayRequest(int route, Append append, List<Target> targets) implements Message {
    /** A recorder, and the {@link Append#attempt} of its copy. */
    public record Target(int recorder, int attempt) {}
  }

  /** Relay to recorder: the appends of many streams. */
  record MergedAppends(List<Append> appends) implements Message {}

  /** Active recorder to relay: the replies to {@link MergedAppends} of one group commit. */
  record MergedAcknowledgements(List<StreamReply> replies) implements Message {
    /** The acknowledgement for the writer of {@code stream}. */
    public record StreamReply(int stream, Acknowledgement acknowledgement) {}
  }

  /** Relay to writer: the recorders' acknowledgements, unchanged. */
  record RelayReply(int route, List<Acknowledgement> acknowledgements) implements Message {}

  /** What a recorder did with an {@link Append}. */
  enum AppendResult {
    STORED,
    /** The recorder lacks batches before {@code firstSequence}. */
    GAP,
    FENCED
  }

  /**
   * Recorder to its peers, periodically, and to a coordinator: what is on its disk. A replaced
   * recorder sends it to its replacement.
   *
   * @param complete the disk has been caught up at some time and has shown no damage since
   * @param active this incarnation has caught up; only then is the summary a vote
   * @param sealStored the disk holds the seal of {@code group} and every batch that it names
   * @param fetchIntervalMillis the least time between a peer's requests; 0 unless compaction lags
   * @param firstReplacementMask bit i is set if the sender was active when it learned of recorder
   *     i's incarnation in {@code group}, and knew only of that recorder's first location before
   * @param missingLengths lengths above {@code lengths} that some recorder holds unless a majority
   *     has lost data
   */
  record Summary(
      int recorder,
      GroupState group,
      boolean complete,
      boolean active,
      boolean sealStored,
      int fetchIntervalMillis,
      int firstReplacementMask,
      StreamCounts lengths,
      StreamCounts missingLengths,
      StreamInvocations invocations)
      implements Message {
    /** Returns whether {@code known} shows no later incarnation of the sender. */
    public boolean isCurrent(CrashVector known) {
      return group.vector().getIncarnation(recorder) >= known.getIncarnation(recorder);
    }
  }

  /** Any process to a recorder, and back: the sender's placement. See {@link PlacementTracker}. */
  record PlacementGossip(RecorderPlacement placement) implements Message {}

  /** Coordinator to recorder: merge {@code group}, then reply with a {@link Summary}. */
  record ControlRequest(GroupState group) implements Message {}

  /**
   * Asks a recorder for batches of the listed streams, from the given sequence numbers on.
   *
   * @param segmentsOnly whether the reply is empty if the next batches are not compacted yet
   */
  record Fetch(long requestId, boolean segmentsOnly, StreamCounts firstSequences)
      implements Message {
    public Fetch(long requestId, StreamCounts firstSequences) {
      this(requestId, false, firstSequences);
    }
  }

  /**
   * Some of the requested batches. An empty reply is no claim that the batches do not exist.
   *
   * @param segment a whole segment file that holds requested batches, or empty
   */
  @SuppressWarnings("ArrayRecordComponent") // Segments are megabytes long and are not copied.
  record FetchReply(long requestId, List<Batch> batches, byte[] segment) implements Message {
    public FetchReply(long requestId, List<Batch> batches) {
      this(requestId, batches, new byte[0]);
    }
  }
}
