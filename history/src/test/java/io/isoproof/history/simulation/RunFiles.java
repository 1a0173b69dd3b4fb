package io.isoproof.history.simulation;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes batches as the recorders of a run would have stored them. */
public final class RunFiles {
  private RunFiles() {}

  /** Writes three sealed copies that differ in arrival order and in where their segments end. */
  public static List<Path> writeSealedRun(Path run, List<Batch> batches, long seed)
      throws IOException {
    List<Path> copies = writeUnsealedRun(run, batches, seed);
    for (Path copy : copies) {
      writeSeal(copy, 1, batches);
    }
    return copies;
  }

  public static List<Path> writeUnsealedRun(Path run, List<Batch> batches, long seed)
      throws IOException {
    List<Path> copies = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      copies.add(writeCopy(run, index, batches, 3 * seed + index));
    }
    return copies;
  }

  /** Writes one of three recorders' directories: segments of random sizes, and then one log. */
  public static Path writeCopy(Path run, int index, List<Batch> batches, long seed)
      throws IOException {
    Random random = new Random(seed);
    Path copy = createCopy(run, index);
    List<Batch> remaining = reorderArrivals(batches, random);
    int fileNumber = 0;
    for (int size = random.nextInt(1, 300);
        size < remaining.size();
        size = random.nextInt(1, 300)) {
      writeSegment(copy, fileNumber++, remaining.subList(0, size));
      remaining = remaining.subList(size, remaining.size());
    }
    writeLog(copy, fileNumber, remaining);
    return copy;
  }

  public static Path createCopy(Path run, int index) throws IOException {
    Path copy = run.resolve(RunLayout.RECORDERS_DIRECTORY).resolve("recorder-" + index);
    Files.createDirectories(copy);
    Files.write(copy.resolve(RunLayout.MEMBERSHIP_FILE), new Membership(index, 3).toBytes());
    return copy;
  }

  public static Path writeSegment(Path copy, int fileNumber, List<Batch> batches)
      throws IOException {
    return Files.write(
        copy.resolve(RunLayout.getSegmentName(fileNumber)), Segments.encode(batches));
  }

  public static Path writeLog(Path copy, int fileNumber, List<Batch> batches) throws IOException {
    return Files.write(copy.resolve(RunLayout.getLogName(fileNumber)), encodeLog(batches));
  }

  public static byte[] encodeLog(List<Batch> batches) {
    byte[] log = new byte[batches.stream().mapToInt(LogFormat::getRecordLength).sum()];
    ByteBuffer buffer = ByteBuffer.wrap(log);
    batches.forEach(batch -> LogFormat.putRecord(buffer, batch));
    return log;
  }

  public static void writeSeal(Path copy, int epoch, List<Batch> batches) throws IOException {
    Files.write(
        copy.resolve(RunLayout.SEAL_FILE), new Seal(epoch, countBatches(batches)).toBytes());
  }

  public static Map<Integer, Long> countBatches(List<Batch> batches) {
    return batches.stream().collect(Collectors.groupingBy(Batch::stream, Collectors.counting()));
  }

  /** Returns the segments and logs of a copy, in name order. */
  public static List<Path> listDataFiles(Path copy) throws IOException {
    try (Stream<Path> paths = Files.list(copy)) {
      return paths.filter(path -> path.getFileName().toString().contains(".")).sorted().toList();
    }
  }

  /** Inverts the byte at {@code fraction} of the file's length. */
  public static void corruptFile(Path file, double fraction) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    int position = (int) (fraction * contents.length);
    contents[position] = (byte) ~contents[position];
    Files.write(file, contents);
  }

  private static List<Batch> reorderArrivals(List<Batch> batches, Random random) {
    List<Batch> reordered = new ArrayList<>(batches);
    for (int index = 1; index < reordered.size(); index++) {
      if (reordered.get(index - 1).stream() != reordered.get(index).stream()
          && random.nextBoolean()) {
        Collections.swap(reordered, index - 1, index);
      }
    }
    return reordered;
  }
}
