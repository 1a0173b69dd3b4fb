package io.isoproof.recorder.protocol;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.recorder.protocol.Message.Acknowledgement;
import io.isoproof.recorder.protocol.Message.Append;
import io.isoproof.recorder.protocol.Message.ControlRequest;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.Message.MergedAcknowledgements;
import io.isoproof.recorder.protocol.Message.MergedAppends;
import io.isoproof.recorder.protocol.Message.PlacementGossip;
import io.isoproof.recorder.protocol.Message.RelayReply;
import io.isoproof.recorder.protocol.Message.RelayRequest;
import io.isoproof.recorder.protocol.Message.Summary;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The wire format of a {@link Message}: a type code, then the record's components in order. */
public final class MessageCodec {
  private static final int APPEND = 1;
  private static final int ACKNOWLEDGEMENT = 2;
  private static final int SUMMARY = 3;
  private static final int CONTROL_REQUEST = 4;
  private static final int FETCH = 5;
  private static final int FETCH_REPLY = 6;
  private static final int RELAY_REQUEST = 7;
  private static final int MERGED_APPENDS = 8;
  private static final int MERGED_ACKNOWLEDGEMENTS = 9;
  private static final int RELAY_REPLY = 10;
  private static final int PLACEMENT_GOSSIP = 16;
  private static final List<Message.AppendResult> RESULTS_BY_CODE =
      List.of(Message.AppendResult.STORED, Message.AppendResult.GAP, Message.AppendResult.FENCED);

  private MessageCodec() {}

  public static void encode(Message message, ByteBuf output) {
    WireWriter writer = new WireWriter(output);
    switch (message) {
      case Append append -> writeAppend(writer.writeInt(APPEND), append);
      case Acknowledgement reply -> writeAcknowledgement(writer.writeInt(ACKNOWLEDGEMENT), reply);
      case RelayRequest request -> writeRelayRequest(writer.writeInt(RELAY_REQUEST), request);
      case MergedAppends merged ->
          writer
              .writeInt(MERGED_APPENDS)
              .writeList(merged.appends(), append -> writeAppend(writer, append));
      case MergedAcknowledgements merged ->
          writer
              .writeInt(MERGED_ACKNOWLEDGEMENTS)
              .writeList(
                  merged.replies(),
                  reply ->
                      writeAcknowledgement(
                          writer.writeInt(reply.stream()), reply.acknowledgement()));
      case RelayReply reply ->
          writer
              .writeInt(RELAY_REPLY)
              .writeInt(reply.route())
              .writeList(reply.acknowledgements(), each -> writeAcknowledgement(writer, each));
      case Summary summary -> writeSummary(writer.writeInt(SUMMARY), summary);
      case ControlRequest request -> writer.writeInt(CONTROL_REQUEST).writeGroup(request.group());
      case PlacementGossip gossip ->
          writer.writeInt(PLACEMENT_GOSSIP).writePlacement(gossip.placement());
      case Fetch fetch ->
          writer
              .writeInt(FETCH)
              .writeLong(fetch.requestId())
              .writeBoolean(fetch.segmentsOnly())
              .writeCounts(fetch.firstSequences());
      case FetchReply reply -> writeFetchReply(writer.writeInt(FETCH_REPLY), reply);
    }
  }

  /**
   * Decodes all of {@code input} as one message.
   *
   * @throws HistoryFormatException if it is malformed
   */
  public static Message decode(ByteBuf input, int recorderCount) {
    WireReader reader = new WireReader(input, recorderCount);
    int type = reader.readInt();
    Message message =
        switch (type) {
          case APPEND -> readAppend(reader);
          case ACKNOWLEDGEMENT -> readAcknowledgement(reader);
          case RELAY_REQUEST -> readRelayRequest(reader);
          case MERGED_APPENDS -> new MergedAppends(reader.readList(() -> readAppend(reader)));
          case MERGED_ACKNOWLEDGEMENTS ->
              new MergedAcknowledgements(reader.readList(() -> readStreamReply(reader)));
          case RELAY_REPLY ->
              new RelayReply(
                  reader.readIndex(Integer.MAX_VALUE),
                  reader.readList(() -> readAcknowledgement(reader)));
          case SUMMARY -> readSummary(reader);
          case CONTROL_REQUEST -> new ControlRequest(reader.readGroup());
          case PLACEMENT_GOSSIP -> new PlacementGossip(reader.readPlacement());
          case FETCH -> new Fetch(reader.readLong(), reader.readBoolean(), reader.readCounts());
          case FETCH_REPLY -> readFetchReply(reader);
          default -> throw new HistoryFormatException("unknown message type " + type);
        };
    reader.requireEnd();
    return message;
  }

  private static void writeAppend(WireWriter writer, Append append) {
    writer
        .writeVector(append.vector())
        .writeInt(append.stream())
        .writeLong(append.firstSequence())
        .writeList(append.batches(), writer::writeBytes)
        .writeLong(append.firstRetainedSequence())
        .writeInt(append.attempt())
        .writeInvocationCounts(append.invocationCounts())
        .writeLong(append.sendStamp());
  }

  private static Append readAppend(WireReader reader) {
    return new Append(
        reader.readVector(),
        reader.readInt(),
        reader.readCount(),
        reader.readList(reader::readPayload),
        reader.readCount(),
        reader.readInt(),
        reader.readInvocationCounts(),
        reader.readLong());
  }

  private static void writeAcknowledgement(WireWriter writer, Acknowledgement reply) {
    writer
        .writeInt(reply.recorder())
        .writeVector(reply.vector())
        .writeInt(RESULTS_BY_CODE.indexOf(reply.result()))
        .writeLong(reply.length())
        .writeInt(reply.attempt())
        .writeInvocationCounts(reply.invocationCounts())
        .writeInt(reply.flowControl().writerCount())
        .writeLong(reply.flowControl().pauseNanos())
        .writeLong(reply.flowControl().batchIntervalNanos())
        .writeLong(reply.sendStamp())
        .writeLong(reply.arrivalReading())
        .writeLong(reply.replyReading())
        .writeBoolean(reply.workloadEnded());
  }

  private static Acknowledgement readAcknowledgement(WireReader reader) {
    return new Acknowledgement(
        reader.readRecorderIndex(),
        reader.readVector(),
        RESULTS_BY_CODE.get(reader.readIndex(RESULTS_BY_CODE.size())),
        reader.readCount(),
        reader.readInt(),
        reader.readInvocationCounts(),
        new FlowControl(reader.readInt(), reader.readCount(), reader.readCount()),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readBoolean());
  }

  private static void writeRelayRequest(WireWriter writer, RelayRequest request) {
    writeAppend(writer.writeInt(request.route()), request.append());
    writer.writeList(
        request.targets(), target -> writer.writeInt(target.recorder()).writeInt(target.attempt()));
  }

  private static RelayRequest readRelayRequest(WireReader reader) {
    return new RelayRequest(
        reader.readIndex(Integer.MAX_VALUE),
        readAppend(reader),
        reader.readList(
            () -> new RelayRequest.Target(reader.readRecorderIndex(), reader.readInt())));
  }

  private static MergedAcknowledgements.StreamReply readStreamReply(WireReader reader) {
    return new MergedAcknowledgements.StreamReply(reader.readInt(), readAcknowledgement(reader));
  }

  private static void writeSummary(WireWriter writer, Summary summary) {
    writer
        .writeInt(summary.recorder())
        .writeGroup(summary.group())
        .writeBoolean(summary.complete())
        .writeBoolean(summary.active())
        .writeBoolean(summary.sealStored())
        .writeInt(summary.fetchIntervalMillis())
        .writeInt(summary.firstReplacementMask())
        .writeCounts(summary.lengths())
        .writeCounts(summary.missingLengths())
        .writeCounts(summary.invocations().sums())
        .writeCountsList(summary.invocations().byKeySpace());
  }

  private static Summary readSummary(WireReader reader) {
    return new Summary(
        reader.readRecorderIndex(),
        reader.readGroup(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readIndex(Integer.MAX_VALUE),
        reader.readIndex(Integer.MAX_VALUE),
        reader.readCounts(),
        reader.readCounts(),
        new StreamInvocations(reader.readCounts(), reader.readCountsList()));
  }

  private static void writeFetchReply(WireWriter writer, FetchReply reply) {
    writer
        .writeLong(reply.requestId())
        .writeList(
            reply.batches(),
            batch ->
                writer
                    .writeInt(batch.stream())
                    .writeLong(batch.sequence())
                    .writeBytes(batch.payload()))
        .writeBytes(reply.segment());
  }

  private static FetchReply readFetchReply(WireReader reader) {
    return new FetchReply(
        reader.readLong(),
        reader.readList(
            () -> new Batch(reader.readInt(), reader.readCount(), reader.readPayload())),
        reader.readBytes());
  }
}
