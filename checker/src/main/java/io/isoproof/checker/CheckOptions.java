package io.isoproof.checker;

import com.sun.management.OperatingSystemMXBean;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What to check, and with which resources. Start from {@link #forModels}.
 *
 * @param models the models that the history must satisfy
 * @param extraAnomalyTypes types that invalidate the history even if every model permits them
 * @param allModels whether to give a verdict for every other model too
 * @param memoryLimitBytes the checker's memory budget; state beyond it goes to scratch files
 * @param scratchDirectory where scratch files are created; they never outlive the process
 * @param anomalyListener receives verified proofs of forbidden types while {@link Checker#follow}
 *     runs, on the thread that called it
 * @param knownPatterns anomalies that must not hide others. They change no verdict, and give a
 *     {@link CheckResult#knownCheck} unless the models permit dirty reads
 */
public record CheckOptions(
    List<ConsistencyModel> models,
    Set<AnomalyType> extraAnomalyTypes,
    boolean allModels,
    int threadCount,
    long memoryLimitBytes,
    Path scratchDirectory,
    Consumer<Proof> anomalyListener,
    List<AnomalyPattern> knownPatterns) {

  public CheckOptions {
    models = List.copyOf(models);
    extraAnomalyTypes = Set.copyOf(extraAnomalyTypes);
    knownPatterns = List.copyOf(knownPatterns);
    if (knownPatterns.size() > AnomalyPattern.MAX_COUNT) {
      throw new IllegalArgumentException(
          "knownPatterns may have %d elements, but has %d"
              .formatted(AnomalyPattern.MAX_COUNT, knownPatterns.size()));
    }
    if (threadCount <= 0) {
      throw new IllegalArgumentException("threadCount must be positive, but is " + threadCount);
    }
    if (memoryLimitBytes <= 0) {
      throw new IllegalArgumentException(
          "memoryLimitBytes must be positive, but is " + memoryLimitBytes);
    }
  }

  /** Returns options that use every processor and half of the machine's memory. */
  public static CheckOptions forModels(Collection<ConsistencyModel> models) {
    return new CheckOptions(
        List.copyOf(models),
        Set.of(),
        false,
        Runtime.getRuntime().availableProcessors(),
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize()
            / 2,
        Path.of(System.getProperty("java.io.tmpdir")),
        _ -> {},
        List.of());
  }

  public static CheckOptions forModels(ConsistencyModel... models) {
    return forModels(List.of(models));
  }

  public CheckOptions withExtraAnomalyTypes(Set<AnomalyType> extraAnomalyTypes) {
    return new CheckOptions(
        models,
        extraAnomalyTypes,
        allModels,
        threadCount,
        memoryLimitBytes,
        scratchDirectory,
        anomalyListener,
        knownPatterns);
  }

  public CheckOptions withAllModels(boolean allModels) {
    return new CheckOptions(
        models,
        extraAnomalyTypes,
        allModels,
        threadCount,
        memoryLimitBytes,
        scratchDirectory,
        anomalyListener,
        knownPatterns);
  }

  public CheckOptions withThreadCount(int threadCount) {
    return new CheckOptions(
        models,
        extraAnomalyTypes,
        allModels,
        threadCount,
        memoryLimitBytes,
        scratchDirectory,
        anomalyListener,
        knownPatterns);
  }

  public CheckOptions withMemoryLimitBytes(long memoryLimitBytes) {
    return new CheckOptions(
        models,
        extraAnomalyTypes,
        allModels,
        threadCount,
        memoryLimitBytes,
        scratchDirectory,
        anomalyListener,
        knownPatterns);
  }

  public CheckOptions withScratchDirectory(Path scratchDirectory) {
    return new CheckOptions(
        models,
        extraAnomalyTypes,
        allModels,
        threadCount,
        memoryLimitBytes,
        scratchDirectory,
        anomalyListener,
        knownPatterns);
  }

  public CheckOptions withAnomalyListener(Consumer<Proof> anomalyListener) {
    return new CheckOptions(
        models,
        extraAnomalyTypes,
        allModels,
        threadCount,
        memoryLimitBytes,
        scratchDirectory,
        anomalyListener,
        knownPatterns);
  }

  public CheckOptions withKnownPatterns(List<AnomalyPattern> knownPatterns) {
    return new CheckOptions(
        models,
        extraAnomalyTypes,
        allModels,
        threadCount,
        memoryLimitBytes,
        scratchDirectory,
        anomalyListener,
        knownPatterns);
  }
}
