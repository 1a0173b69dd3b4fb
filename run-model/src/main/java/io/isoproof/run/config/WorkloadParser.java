package io.isoproof.run.config;

import io.isoproof.run.config.TestConfiguration.WorkloadSection;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.WorkerRoles;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.KeyDistribution;
import io.isoproof.workload.shape.KeyOptions;
import io.isoproof.workload.shape.LongShape;
import io.isoproof.workload.shape.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Parses the {@code workload} section. */
final class WorkloadParser {
  /** The keys that describe a shape, both in the section itself and in an element of its shapes. */
  private static final List<String> COMMON_SHAPE_KEYS =
      List.of(
          "min-operations",
          "max-operations",
          "read-fraction",
          "live-keys",
          "key-distribution",
          "key-skew",
          "appends-per-key");

  static final List<String> KEYS =
      surroundShapeKeys(
          List.of("workers", "processes", "rate", "shapes"), List.of("lookahead", "timeout"));
  static final List<String> SHAPE_KEYS =
      surroundShapeKeys(List.of("name"), List.of("group-size", "bucket-size", "weight"));

  private static final int MAX_WORKER_COUNT = 400_000;
  private static final int DEFAULT_WORKER_COUNT = 32;
  private static final int MIN_WORKERS_PER_PROCESS = 100;

  /**
   * Further processes are larger, because each costs a JVM and batches less (journal/placement.md).
   */
  private static final int MAX_SMALL_PROCESS_COUNT = 4;

  private static final int WORKERS_PER_LARGE_PROCESS = 500;

  /** What a process reaches on one slow core. */
  private static final int RATE_PER_LARGE_PROCESS = 20_000;

  /** The packet rate of the recorders and the database grows with the process count. */
  private static final int MAX_DEFAULT_PROCESS_COUNT = 250;

  private WorkloadParser() {}

  private static List<String> surroundShapeKeys(List<String> firstKeys, List<String> lastKeys) {
    return Stream.of(firstKeys, COMMON_SHAPE_KEYS, lastKeys).flatMap(List::stream).toList();
  }

  static WorkloadSection parseWorkload(
      YamlMapping section, int clusterCount, PluginFeatures features) {
    int workerCount =
        section.getInteger(
            "workers", clusterCount, MAX_WORKER_COUNT, DEFAULT_WORKER_COUNT * clusterCount);
    List<Shape> shapes =
        new ArrayList<>(parseShapes(section, Math.ceilDiv(workerCount, clusterCount)));
    Optional<String> obstacle =
        findLongShapeObstacle(features, workerCount / clusterCount, shapes.size() == 1);
    if (obstacle.isPresent()
        && shapes.remove(new LongShape())
        && section.findValue("shapes").isPresent()) {
      throw section.createError("shapes", "the shape 'long' " + obstacle.get());
    }
    double rate = section.getNumber("rate", 0, 100_000_000, 0);
    return new WorkloadSection(
        workerCount,
        parseProcessCount(section, workerCount, rate, clusterCount),
        rate,
        new WorkloadOptions(
            shapes,
            section.getInteger(
                "lookahead", 0, WorkloadOptions.MAX_LOOKAHEAD, WorkloadOptions.ADAPTIVE_LOOKAHEAD),
            parseTransactionTimeout(section).toMillis(),
            features.readPatterns()));
  }

  /** Returns why the shape {@code long} cannot run on a cluster's {@code workerCount} workers. */
  private static Optional<String> findLongShapeObstacle(
      PluginFeatures features, int workerCount, boolean isOnlyShape) {
    int minWorkerCount = isOnlyShape ? 2 : WorkerRoles.MIN_SHARED_WORKER_COUNT;
    if (!features.supportsPauses()) {
      return Optional.of(
          "needs a plugin that supports pauses, which this one does not with these options. Remove the shape.");
    }
    return workerCount >= minWorkerCount
        ? Optional.empty()
        : Optional.of(
            "needs %d workers in each cluster, not %d. Raise 'workers', or remove the shape."
                .formatted(minWorkerCount, workerCount));
  }

  private static List<Shape> listNamedShapes(int workerCount) {
    return Stream.concat(Shape.listBuiltInShapes(workerCount).stream(), Stream.of(new LongShape()))
        .toList();
  }

  /** Returns the shapes of a cluster with {@code workerCount} workers. */
  private static List<Shape> parseShapes(YamlMapping section, int workerCount) {
    Optional<String> shapeKey =
        COMMON_SHAPE_KEYS.stream().filter(key -> section.findValue(key).isPresent()).findFirst();
    if (section.findValue("shapes").isEmpty()) {
      return shapeKey.isPresent()
          ? List.of(parseFixedShape(section, FixedShape.CUSTOM_NAME, workerCount))
          : listNamedShapes(workerCount);
    }
    if (shapeKey.isPresent()) {
      throw section.createError(
          shapeKey.get(),
          "cannot be combined with 'shapes'. Move it into an element of that list, as in {name: my-shape, %s: ...}."
              .formatted(shapeKey.get()));
    }
    List<YamlValue> values = section.getList("shapes");
    if (values.isEmpty() || values.size() > WorkloadOptions.MAX_SHAPE_COUNT) {
      throw section.createError(
          "shapes",
          "expected 1 to %d shapes, not %d."
              .formatted(WorkloadOptions.MAX_SHAPE_COUNT, values.size()));
    }
    List<Shape> shapes = new ArrayList<>();
    for (YamlValue value : values) {
      Shape shape =
          value.isMapping()
              ? parseDefinition(value.asMapping(SHAPE_KEYS), workerCount, values.size() > 1)
              : parseBuiltInShape(value, workerCount);
      if (shapes.stream().anyMatch(other -> other.name().equals(shape.name()))) {
        throw value.createError("duplicate shape '" + shape.name() + "'. Remove or rename one.");
      }
      shapes.add(shape);
    }
    return shapes;
  }

  private static Shape parseBuiltInShape(YamlValue value, int workerCount) {
    List<Shape> shapes = listNamedShapes(workerCount);
    List<String> names = shapes.stream().map(Shape::name).toList();
    return shapes.get(names.indexOf(value.asChoice(names)));
  }

  private static Shape parseDefinition(YamlMapping definition, int workerCount, boolean rotates) {
    String text = definition.requireValue("name").asText();
    String name = text.toLowerCase(Locale.ROOT);
    if (!name.matches("[a-z0-9][a-z0-9_.-]{0,31}")) {
      throw definition.createError(
          "name", "expected up to 32 letters, digits, '_', '.' and '-', not '" + text + "'.");
    }
    Optional<Shape> builtIn =
        listNamedShapes(workerCount).stream().filter(shape -> shape.name().equals(name)).findAny();
    if (builtIn.isPresent()) {
      if (definition.entries().size() > 1) {
        throw definition.createError(
            "name", "'" + name + "' is a built-in shape. Give your shape another name.");
      }
      return builtIn.get();
    }
    FixedShape shape = parseFixedShape(definition, name, workerCount);
    if (rotates && (shape.readFraction() == 0 || shape.readFraction() == 1)) {
      throw definition.createError(
          "read-fraction",
          "expected a number above 0 and below 1, because no other shape uses this shape's keys.");
    }
    return shape;
  }

  /** An absent key but the weight has the standard shape's value. */
  private static FixedShape parseFixedShape(YamlMapping mapping, String name, int workerCount) {
    int groupSize = mapping.getInteger("group-size", 1, MAX_WORKER_COUNT, KeyOptions.WHOLE_CLUSTER);
    FixedShape standard =
        FixedShape.createStandard(groupSize == KeyOptions.WHOLE_CLUSTER ? workerCount : groupSize);
    int minOperationCount =
        mapping.getInteger(
            "min-operations", 1, FixedShape.MAX_OPERATION_COUNT, standard.minOperationCount());
    KeyDistribution distribution =
        mapping.getConstant("key-distribution", standard.keyDistribution());
    int bucketSize = mapping.getInteger("bucket-size", 1, FixedShape.MAX_BUCKET_SIZE, 1);
    int liveKeyCount =
        mapping.getInteger(
            "live-keys",
            1,
            FixedShape.MAX_LIVE_KEY_COUNT,
            Math.max(1, standard.liveKeyCount() / bucketSize) * bucketSize);
    if (liveKeyCount % bucketSize != 0) {
      throw mapping.createError(
          "live-keys",
          "expected a multiple of bucket-size, %d, not %d.".formatted(bucketSize, liveKeyCount));
    }
    FixedShape shape =
        new FixedShape(
            name,
            minOperationCount,
            mapping.getInteger(
                "max-operations",
                minOperationCount,
                FixedShape.MAX_OPERATION_COUNT,
                Math.max(minOperationCount, standard.maxOperationCount())),
            mapping.getNumber("read-fraction", 0, 1, standard.readFraction()),
            liveKeyCount,
            distribution,
            mapping.getNumber(
                "key-skew",
                distribution == KeyDistribution.EXPONENTIAL ? 1 : 0,
                100,
                distribution.getDefaultSkew()),
            mapping.getInteger(
                "appends-per-key", 1, FixedShape.MAX_APPENDS_PER_KEY, standard.appendsPerKey()),
            groupSize,
            bucketSize,
            mapping.getInteger("weight", 1, FixedShape.MAX_WEIGHT, 1));
    int groupCount = shape.listKeySpaces().getFirst().countGroups(workerCount);
    if (groupCount > 1 && (long) groupCount * liveKeyCount > FixedShape.MAX_LIVE_KEY_COUNT) {
      throw mapping.createError(
          "live-keys",
          "%d groups of %d keys exceed a cluster's limit of %d. Lower it, or raise group-size."
              .formatted(groupCount, liveKeyCount, FixedShape.MAX_LIVE_KEY_COUNT));
    }
    return shape;
  }

  /** Returns a multiple of {@code clusterCount}, because each process uses one cluster. */
  private static int parseProcessCount(
      YamlMapping section, int workerCount, double rate, int clusterCount) {
    int largeProcessCount =
        Math.max(
            Math.ceilDiv(workerCount, WORKERS_PER_LARGE_PROCESS),
            (int) Math.ceil(rate / RATE_PER_LARGE_PROCESS));
    int defaultCount =
        Math.min(
            Math.ceilDiv(workerCount, MIN_WORKERS_PER_PROCESS),
            Math.clamp(largeProcessCount, MAX_SMALL_PROCESS_COUNT, MAX_DEFAULT_PROCESS_COUNT));
    int requestedCount =
        section.getInteger(
            "processes", 1, 10_000, Math.max(1, defaultCount - defaultCount % clusterCount));
    return clusterCount
        * Math.min(workerCount / clusterCount, Math.ceilDiv(requestedCount, clusterCount));
  }

  private static Duration parseTransactionTimeout(YamlMapping section) {
    Duration timeout =
        section.getDuration("timeout", Duration.ofMillis(WorkloadOptions.DEFAULT_TIMEOUT_MILLIS));
    if (timeout.compareTo(Duration.ofHours(1)) > 0) {
      throw section.createError("timeout", "expected at most 1h.");
    }
    return timeout;
  }
}
