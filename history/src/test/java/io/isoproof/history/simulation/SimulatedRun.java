package io.isoproof.history.simulation;

import io.isoproof.history.ClockSample;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.BatchVisitor;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.batch.ClockSampler;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A seeded discrete-event simulation of worker processes that record through the real encoder and
 * sampler. It keeps the true times that no real process knows. Messages have asymmetric delays.
 */
public final class SimulatedRun {
  private static final int WORKERS_PER_STREAM = 3;
  private static final int LOOKAHEAD = 2;
  private static final int PROBE_INTERVAL_MICROS = 3_000;

  private final SplittableRandom random;
  private final boolean faultyClocks;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::number));
  private final List<Recorder> recorders = new ArrayList<>();
  private final List<WorkerProcess> processes = new ArrayList<>();
  private final Map<Long, LongArrayList> database = new HashMap<>();
  private final List<Batch> batches = new ArrayList<>();
  private final Map<String, Execution> executions = new LinkedHashMap<>();
  private final Map<String, List<MicroOperation>> openInvocations = new HashMap<>();
  private final Map<ClockId, ClockSample> lastRecordedSamples = new LinkedHashMap<>();
  private long now;
  private long eventCount;
  private long nextValue = 1;
  private long nextProcess;

  /** A completed transaction with its true start and end. */
  public record Execution(RecordedTransaction transaction, long trueStart, long trueEnd) {}

  private record Event(long time, long number, Runnable action) {}

  private record Invocation(long number, Request request) {}

  /** A process: its events are delayed while it is paused, and dropped once it is dead. */
  private class Host {
    final SimulatedClock clock = new SimulatedClock(random, faultyClocks);
    long resumeTime;
    boolean dead;

    void runAfter(long delay, Runnable action) {
      schedule(
          delay,
          () -> {
            if (now < resumeTime) {
              runAfter(resumeTime - now, action);
            } else if (!dead) {
              action.run();
            }
          });
    }
  }

  private final class Recorder extends Host {
    final long incarnation = random.nextLong();
    int inboundDelay = random.nextInt(50, 2_000);
    int outboundDelay = random.nextInt(50, 2_000);
    final List<ClockSample> storedSamples = List.copyOf(lastRecordedSamples.values());
  }

  private final class WorkerProcess extends Host {
    final int stream = processes.size();
    final BatchEncoder encoder = new BatchEncoder();
    final ClockSampler sampler = new ClockSampler(encoder);
    final List<Runnable> unsentEffects = new ArrayList<>();
    final Set<Integer> queriedRecorders = new HashSet<>();
    long batchCount;
    boolean stopping;

    void invokeNext(Deque<Invocation> queue) {
      Request request = generateRequest();
      Invocation invocation = new Invocation(encoder.addInvocation(request), request);
      List<MicroOperation> operations = request.toMicroOperations();
      unsentEffects.add(() -> openInvocations.put(getId(invocation), operations));
      queue.add(invocation);
    }

    void runWorker(Deque<Invocation> queue, long process) {
      if (stopping) {
        for (Invocation invocation : queue) {
          encoder.addCancellation(invocation.number());
          unsentEffects.add(() -> openInvocations.remove(getId(invocation)));
        }
        return;
      }
      while (queue.size() <= LOOKAHEAD) {
        invokeNext(queue);
      }
      long trueStart = now;
      long startStamp = clock.readMicros(now);
      runAfter(
          random.nextInt(200) == 0 ? 300_000 : random.nextInt(1, 30_000),
          () -> {
            Outcome outcome = completeInvocation(queue.remove(), process, trueStart, startStamp);
            runWorker(queue, outcome == Outcome.INDETERMINATE ? nextProcess++ : process);
          });
    }

    Outcome completeInvocation(
        Invocation invocation, long process, long trueStart, long startStamp) {
      int draw = random.nextInt(100);
      Outcome outcome = draw < 75 ? Outcome.OK : draw < 98 ? Outcome.FAIL : Outcome.INDETERMINATE;
      if (outcome == Outcome.OK) {
        executeRequest(invocation.request());
      }
      Completion completion =
          new Completion(
              invocation.number(),
              outcome,
              process,
              Timing.ofEpochMicros(stream, startStamp, clock.readMicros(now)),
              "n" + random.nextInt(3),
              outcome == Outcome.OK ? null : "érror " + draw,
              draw % 10 == 0 ? "txn-" + random.nextInt() : null);
      encoder.addCompletion(completion, invocation.request());
      Execution execution =
          new Execution(completion.toTransaction(invocation.request()), trueStart, now);
      unsentEffects.add(() -> executions.put(getId(invocation), execution));
      unsentEffects.add(() -> openInvocations.remove(getId(invocation)));
      return outcome;
    }

    void sendBatches() {
      if (encoder.getByteCount() > 0) {
        recordBatch(new Batch(stream, batchCount++, encoder.finishBatch()));
        unsentEffects.forEach(Runnable::run);
        unsentEffects.clear();
      }
      IntStream.range(0, recorders.size()).forEach(this::probeRecorder);
      runAfter(random.nextInt(1, 2 * PROBE_INTERVAL_MICROS), this::sendBatches);
    }

    void probeRecorder(int index) {
      Recorder recorder = recorders.get(index);
      long sendStamp = clock.readMicros(now);
      recorder.runAfter(
          recorder.inboundDelay + random.nextLong(300),
          () -> {
            long reading = recorder.clock.readMicros(now);
            runAfter(
                recorder.outboundDelay + random.nextLong(300),
                () -> receiveReply(index, recorder, sendStamp, reading));
          });
    }

    void receiveReply(int index, Recorder recorder, long sendStamp, long reading) {
      long receiveStamp = clock.readMicros(now);
      sampler.offerSample(
          new ClockSample(stream, index, recorder.incarnation, sendStamp, reading, receiveStamp));
      if (queriedRecorders.add(index)) {
        sampler.offerStoredSamples(index, recorder.storedSamples, receiveStamp);
      }
    }

    String getId(Invocation invocation) {
      return stream + ":" + invocation.number();
    }
  }

  public SimulatedRun(long seed, int streamCount, int recorderCount, boolean faultyClocks) {
    random = new SplittableRandom(seed);
    this.faultyClocks = faultyClocks;
    IntStream.range(0, recorderCount).forEach(_ -> recorders.add(new Recorder()));
    IntStream.range(0, streamCount).forEach(_ -> startProcess());
  }

  /** Returns a finished run of about two seconds in which one worker process was killed. */
  public static SimulatedRun createShortRun(long seed) {
    SimulatedRun run = new SimulatedRun(seed, 3, 3, false);
    run.advanceMillis(800);
    run.killProcess(1);
    run.startProcess();
    run.killRecorder(0);
    run.advanceMillis(800);
    run.finishRun();
    return run;
  }

  public void advanceMillis(long millis) {
    long endTime = now + millis * 1000;
    while (!events.isEmpty() && events.peek().time() <= endTime) {
      Event event = events.remove();
      now = event.time();
      event.action().run();
    }
    now = endTime;
  }

  public void startProcess() {
    WorkerProcess process = new WorkerProcess();
    processes.add(process);
    process.sendBatches();
    for (int worker = 0; worker < WORKERS_PER_STREAM; worker++) {
      process.runAfter(10_000, () -> process.runWorker(new ArrayDeque<>(), nextProcess++));
    }
  }

  public void killProcess(int stream) {
    processes.get(stream).dead = true;
  }

  public void pauseProcess(int stream, long millis) {
    processes.get(stream).resumeTime = now + millis * 1000;
  }

  public void killRecorder(int index) {
    recorders.get(index).dead = true;
  }

  public void restartRecorder(int index) {
    recorders.set(index, new Recorder());
  }

  /** Kills every worker process and recorder, and later starts the recorders and new processes. */
  public void restartAllProcesses(long outageMillis, int streamCount) {
    IntStream.range(0, processes.size()).forEach(this::killProcess);
    IntStream.range(0, recorders.size()).forEach(this::killRecorder);
    advanceMillis(outageMillis);
    IntStream.range(0, recorders.size()).forEach(this::restartRecorder);
    IntStream.range(0, streamCount).forEach(_ -> startProcess());
  }

  public void pauseRecorder(int index, long millis) {
    recorders.get(index).resumeTime = now + millis * 1000;
  }

  /** Lengthens the delays of the messages to and from a recorder. */
  public void addRecorderDelay(int index, int inboundMillis, int outboundMillis) {
    recorders.get(index).inboundDelay += inboundMillis * 1000;
    recorders.get(index).outboundDelay += outboundMillis * 1000;
  }

  public void freezeRecorderClock(int index) {
    recorders.get(index).clock.setRate(now, 0);
  }

  /** Applies one random fault to a worker process or a recorder. */
  public void applyRandomFault() {
    int recorder = random.nextInt(recorders.size());
    int stream = random.nextInt(processes.size());
    switch (random.nextInt(7)) {
      case 0 -> killRecorder(recorder);
      case 1, 2 -> restartRecorder(recorder);
      case 3 -> pauseRecorder(recorder, random.nextInt(2_000));
      case 4 -> pauseProcess(stream, random.nextInt(2_000));
      case 5 -> killProcess(stream);
      default -> startProcess();
    }
  }

  /** Lets the workers complete or cancel their invocations, and adds a control stream. */
  public void finishRun() {
    processes.forEach(process -> process.stopping = true);
    advanceMillis(400);
    batches.addFirst(new Batch(-1, 0, BatchEncoder.encodeControlRecord("{\"type\":\"start\"}")));
    batches.add(new Batch(-1, 1, BatchEncoder.encodeControlRecord("{\"type\":\"end\"}")));
  }

  /** Returns the batches in the order in which they were sent. */
  public List<Batch> getBatches() {
    return batches;
  }

  /** Returns the transactions whose completions were sent, by ID. */
  public Map<String, Execution> getExecutions() {
    return executions;
  }

  /** Returns the requests of the invocations that were sent but never completed, by ID. */
  public Map<String, List<MicroOperation>> getOpenInvocations() {
    return openInvocations;
  }

  private void recordBatch(Batch batch) {
    batches.add(batch);
    BatchVisitor sampleCollector =
        new BatchVisitor() {
          @Override
          public void visitClockSample(ClockSample sample) {
            lastRecordedSamples.merge(
                ClockId.of(sample), sample, (last, added) -> added.isAfter(last) ? added : last);
          }
        };
    new BatchDecoder().decodeBatch(batch, sampleCollector);
  }

  private void schedule(long delay, Runnable action) {
    events.add(new Event(now + delay, eventCount++, action));
  }

  private Request generateRequest() {
    Request request = new Request();
    request.reset(
        random.nextInt(50) == 0
            ? SweepKind.fromCode(1 + (int) (nextValue % SweepKind.MAX_CODE))
            : SweepKind.NONE);
    for (int remaining = random.nextInt(5); remaining > 0; remaining--) {
      long key = nextValue / 100 * 8 + random.nextInt(8);
      if (request.getSweepKind() == SweepKind.NONE && random.nextBoolean()) {
        request.addAppend(key, nextValue++);
      } else {
        request.addRead(key);
      }
    }
    return request;
  }

  /** Applies a request. One read in ten omits the list's first element, so that lists diverge. */
  private void executeRequest(Request request) {
    List<MicroOperation> operations = request.toMicroOperations();
    for (int index = 0; index < operations.size(); index++) {
      LongArrayList list =
          database.computeIfAbsent(operations.get(index).key(), _ -> new LongArrayList());
      if (operations.get(index) instanceof MicroOperation.Append append) {
        list.add(append.value());
      } else {
        int offset = random.nextInt(10) == 0 ? Math.min(1, list.size()) : 0;
        request.setResult(index, list.elements(), offset, list.size() - offset);
        request.setQueryKind(index, QueryKind.fromCode((index + list.size()) % 3));
      }
    }
  }
}
