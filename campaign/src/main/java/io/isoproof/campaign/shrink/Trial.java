package io.isoproof.campaign.shrink;

import io.isoproof.run.config.TestFile;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A variant, and how often its runs showed the anomaly. Owned by one thread. */
public final class Trial {
  private final TestVariant variant;
  private final Path file;
  private final TestFile test;
  private int startedCount;
  private int runCount;
  private int hitCount;
  private @Nullable Path example;

  Trial(TestVariant variant, Path file, TestFile test) {
    this.variant = variant;
    this.file = file;
    this.test = test;
  }

  public TestVariant getVariant() {
    return variant;
  }

  public int getHitCount() {
    return hitCount;
  }

  /** Returns the directory of a run that showed the anomaly. */
  public Optional<Path> findExample() {
    return Optional.ofNullable(example);
  }

  /** Returns a text such as {@code in 5 of 6 runs}. */
  public String formatShare() {
    return "in %d of %d runs".formatted(hitCount, runCount);
  }

  double computeShare() {
    return hitCount / (double) Math.max(1, runCount);
  }

  void clearExample() {
    example = null;
  }

  Path getFile() {
    return file;
  }

  TestFile getTest() {
    return test;
  }

  Path resolveNextRun() {
    return Path.of(file.toString().replaceFirst("\\.yaml$", "-" + (startedCount + 1)));
  }

  void countStart() {
    startedCount++;
  }

  /** Counts a run, and returns whether it is now the example. */
  boolean addRun(Path directory, boolean isHit) {
    runCount++;
    hitCount += isHit ? 1 : 0;
    if (isHit && example == null) {
      example = directory;
    }
    return directory.equals(example);
  }
}
