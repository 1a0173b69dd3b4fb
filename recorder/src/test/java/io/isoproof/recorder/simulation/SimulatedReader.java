package io.isoproof.recorder.simulation;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.run.HistoryChunk;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.reader.QuorumReader;
import java.util.Map;
import java.util.TreeMap;

/** A live checker's reader, which must get each stream's batches once and in order. */
final class SimulatedReader implements StateMachine, QuorumReader.Sink {
  private final ClientRecord clientRecord;
  private final PlantedDefect defect;
  private final SimulatedProcess process;
  private final QuorumReader reader;
  private final Map<Integer, Long> lengths = new TreeMap<>();

  SimulatedReader(SimulatedNetwork network, ClientRecord clientRecord, PlantedDefect defect) {
    this.clientRecord = clientRecord;
    this.defect = defect;
    process = network.addProcess(_ -> {});
    reader =
        new QuorumReader(network.getRecorderEndpoints(process), process.createEnvironment(), this);
    process.start(this);
  }

  Map<Integer, Long> getLengths() {
    return lengths;
  }

  void finishRun(SealedLengths seal) {
    process.scheduleWithin(1, () -> reader.finishSealedRun(seal.lengths()));
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    reader.onMessage(
        message instanceof Message.Summary summary ? defect.alterReaderSummary(summary) : message,
        sender);
  }

  @Override
  public void onTick() {
    reader.onTick();
  }

  @Override
  public void flush() {
    reader.flush();
  }

  @Override
  public boolean hasCapacity() {
    return true;
  }

  @Override
  public void addChunk(HistoryChunk chunk) {
    for (Batch batch : chunk.selectBatches()) {
      clientRecord.checkWasSent(batch);
      if (lengths.merge(batch.stream(), 1L, Long::sum) != batch.sequence() + 1) {
        throw new ClientRecord.Violation("a reader got " + batch + " out of order");
      }
    }
  }
}
