package io.isoproof.history.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.Gap;
import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.simulation.RunFiles;
import io.isoproof.history.simulation.SimulatedRun;
import io.isoproof.history.simulation.TimedRow;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedHistoryTest {
  private final List<Batch> batches = SimulatedRun.createShortRun(2).getBatches();

  @TempDir Path directory;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("isoproof.history.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void oneIntactCopyGivesTheSameTransactionsAndTimes(long seed) throws IOException {
    List<Path> copies = RunFiles.writeSealedRun(directory, batches, seed);
    List<TimedRow> expected = RunHistoryTest.readCompleteHistory(directory);
    SplittableRandom random = new SplittableRandom(seed);
    copies.remove(random.nextInt(3));
    for (Path copy : copies) {
      for (Path file : RunFiles.listDataFiles(copy)) {
        if (random.nextBoolean()) {
          damageFile(file, random);
        }
      }
      damageFile(copy.resolve(RunLayout.SEAL_FILE), random);
    }

    assertSameRows(expected);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void copiesThatAreDamagedInDifferentRangesTogetherAreWhole(long seed) throws IOException {
    List<Path> copies = RunFiles.writeSealedRun(directory, batches, seed);
    List<TimedRow> expected = RunHistoryTest.readCompleteHistory(directory);
    SplittableRandom random = new SplittableRandom(seed);
    damageBatch(copies.get(0), batches.get(batches.size() / 2), random);
    damageBatch(copies.get(1), batches.getLast(), random);
    damageBatch(copies.get(2), batches.getFirst(), random);

    assertSameRows(expected);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void gapsNameExactlyTheBatchesThatNoCopyHas(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Batch target = batches.get(random.nextInt(batches.size()));
    Set<Batch> lost = new HashSet<>(batches);
    for (Path copy : RunFiles.writeSealedRun(directory, batches, seed)) {
      lost.retainAll(damageBatch(copy, target, random));
    }

    List<Gap> gaps = readGaps();

    assertThat(lost).contains(target).allMatch(batch -> isInGap(batch, gaps));
    assertThat(gaps.stream().mapToLong(gap -> gap.last() - gap.first() + 1).sum())
        .isEqualTo(lost.size());
  }

  @Test
  void readsAFurtherCopyWhenTheSegmentThatShouldFillAHoleIsCorrupt() throws IOException {
    RunFiles.writeSeal(RunFiles.writeCopy(directory, 2, batches, 1), 1, batches);
    List<TimedRow> expected = RunHistoryTest.readCompleteHistory(directory);
    RunFiles.writeSegment(RunFiles.createCopy(directory, 0), 0, batches.subList(0, 100));
    RunFiles.corruptFile(RunFiles.writeSegment(RunFiles.createCopy(directory, 1), 0, batches), 0.5);

    assertSameRows(expected);
  }

  @Test
  void everyCorruptByteOfTheOnlyCopyGivesAGap() throws IOException {
    Path copy = RunFiles.createCopy(directory, 0);
    Path segment = RunFiles.writeSegment(copy, 0, batches.subList(0, 20));
    Path log = RunFiles.writeLog(copy, 1, batches.subList(20, 24));
    RunFiles.writeSeal(copy, 1, batches.subList(0, 24));
    for (Path file : List.of(segment, log, copy.resolve(RunLayout.SEAL_FILE))) {
      byte[] original = Files.readAllBytes(file);
      for (int position = 0; position < original.length; position++) {
        RunFiles.corruptFile(file, (position + 0.5) / original.length);
        assertThat(readGaps()).as("%s at %d", file, position).isNotEmpty();
        Files.write(file, original);
      }
    }
    assertThat(readGaps()).isEmpty();
  }

  @Test
  void aStreamThatOnlyTheSealListsIsAGap() throws IOException {
    List<Batch> kept = batches.stream().filter(batch -> batch.stream() != -1).toList();
    RunFiles.writeSeal(RunFiles.writeCopy(directory, 0, kept, 1), 1, batches);

    assertThat(readGaps())
        .containsExactly(
            new Gap(
                "stream -1",
                0,
                1,
                "Batches 0 to 1 of stream -1 are missing or corrupt in every copy."));
  }

  @Test
  void aCompletionWithoutAnInvocationIsAGap() throws IOException {
    BatchEncoder encoder = new BatchEncoder();
    encoder.addCompletion(
        new Completion(0, Outcome.OK, 0, Timing.of(1, 2), null, null, null), new Request());
    RunFiles.writeSealedRun(directory, List.of(new Batch(4, 0, encoder.finishBatch())), 1);

    assertThat(readGaps()).extracting(Gap::location).containsExactly("stream 4");
  }

  @Test
  void anUnsealedRunIsWholeWithAMajorityOfWhichOneLags() throws IOException {
    RunFiles.writeSealedRun(directory.resolve("sealed"), batches, 1);
    RunFiles.writeCopy(directory, 0, batches.subList(0, 400), 1);
    RunFiles.writeCopy(directory, 2, batches, 2);

    assertSameRows(RunHistoryTest.readCompleteHistory(directory.resolve("sealed")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"minority", "not caught up", "same recorder", "hole", "corrupt log"})
  void anUnsealedRunHasAGapWithoutAMajorityOfIntactCopies(String defect) throws IOException {
    RunFiles.writeCopy(directory, 0, batches, 1);
    if (!defect.equals("minority")) {
      Path copy = RunFiles.writeCopy(directory, 1, batches, 2);
      Path membership = copy.resolve(RunLayout.MEMBERSHIP_FILE);
      switch (defect) {
        case "not caught up" -> Files.delete(membership);
        case "same recorder" -> Files.write(membership, new Membership(0, 3).toBytes());
        case "hole" -> Files.delete(RunFiles.listDataFiles(copy).get(2));
        default -> RunFiles.corruptFile(RunFiles.listDataFiles(copy).getLast(), 0.1);
      }
    }

    assertThat(readGaps()).extracting(Gap::location).containsExactly("all streams");
  }

  @Test
  void copyOfAReplacedRecorderDoesNotCountTowardTheMajority() throws IOException {
    Path firstLocation = RunFiles.writeCopy(directory, 0, batches.subList(0, 400), 1);
    writeState(firstLocation, 0);
    writeState(RunFiles.writeCopy(directory, 1, batches.subList(0, 500), 2), 1);
    assertThat(readGaps()).extracting(Gap::location).containsExactly("all streams");

    Files.move(firstLocation, firstLocation.resolveSibling("replaced"));
    writeState(RunFiles.writeCopy(directory, 0, batches, 3), 1);
    assertThat(readGaps()).isEmpty();
  }

  /** Writes a state file in which the first of three recorders has {@code placementEpoch}. */
  private static void writeState(Path copy, long placementEpoch) throws IOException {
    byte[] identity = RunLayout.formatIdentity(new Membership(0, 3), "run", 1).getBytes(UTF_8);
    ByteWriter state = new ByteWriter();
    state.writeBytes(
        ByteBuffer.allocate(Integer.BYTES + identity.length + 3 * Long.BYTES)
            .putInt(identity.length)
            .put(identity)
            .putLong(placementEpoch << RunLayout.PLACEMENT_EPOCH_SHIFT)
            .array());
    Files.write(copy.resolve(RunLayout.STATE_FILE), state.toChecksummedArray());
  }

  @Test
  void theEndOfAnUnsealedRunIsAGapOnceNoIntactMajorityRemains() throws IOException {
    List<Path> copies = RunFiles.writeUnsealedRun(directory, batches, 1);
    List<List<Gap>> gapsByDamagedCount = new ArrayList<>();
    for (Path copy : copies) {
      Membership membership =
          new Membership(copies.indexOf(copy), 3, RunFiles.countBatches(batches));
      Files.write(copy.resolve(RunLayout.MEMBERSHIP_FILE), membership.toBytes());
      Files.delete(RunFiles.listDataFiles(copy).getLast());
      gapsByDamagedCount.add(readGaps());
    }

    assertThat(gapsByDamagedCount.getFirst()).isEmpty();
    assertThat(isInGap(batches.getLast(), gapsByDamagedCount.getLast())).isTrue();
  }

  @Test
  void aSealThatIsCorruptInEveryCopyIsAGap() throws IOException {
    for (Path copy : RunFiles.writeSealedRun(directory, batches, 1)) {
      RunFiles.corruptFile(copy.resolve(RunLayout.SEAL_FILE), 0.5);
    }

    assertThat(readGaps()).extracting(Gap::location).containsExactly("all streams");
  }

  @Test
  void gapNamesTheUnreadableFileAndTheCause() throws IOException {
    Path copy = RunFiles.createCopy(directory, 0);
    RunFiles.writeSeal(copy, 1, batches);
    Path segment = Files.createDirectory(copy.resolve(RunLayout.getLogName(0)));

    assertThat(readGaps().getFirst().description()).contains(segment.toString(), "IOException");
  }

  @Test
  void verificationFindsDamageInAnySectionUntilAnotherCopyIsPresent() throws IOException {
    Path copy = RunFiles.createCopy(directory, 0);
    RunFiles.writeSeal(copy, 1, batches);
    for (double position : new double[] {0.1, 0.5, 0.9, 0.999}) {
      RunFiles.corruptFile(RunFiles.writeSegment(copy, 0, batches), position);
      assertThat(RunHistory.findGaps(directory).getFirst().description()).contains(copy.toString());
    }
    RunFiles.writeCopy(directory, 1, batches, 1);

    assertThat(RunHistory.findGaps(directory)).isEmpty();
  }

  private void assertSameRows(List<TimedRow> expected) {
    TimedRow.assertSameHistory(expected, RunHistoryTest.readCompleteHistory(directory));
  }

  private List<Gap> readGaps() {
    try (RunHistory history = RunHistory.open(directory)) {
      TimedRow.readRows(history);
      return history.getGaps();
    }
  }

  private static boolean isInGap(Batch batch, List<Gap> gaps) {
    return gaps.stream()
        .filter(gap -> gap.location().equals("stream " + batch.stream()))
        .anyMatch(gap -> gap.first() <= batch.sequence() && batch.sequence() <= gap.last());
  }

  /** Makes {@code target} unreadable in one copy; returns all batches that the copy loses. */
  private static Set<Batch> damageBatch(Path copy, Batch target, SplittableRandom random)
      throws IOException {
    List<Path> files = RunFiles.listDataFiles(copy);
    for (Path segment : files.subList(0, files.size() - 1)) {
      List<Batch> held = Segments.decode(Files.readAllBytes(segment));
      if (held.contains(target)) {
        damageFile(segment, random);
        return Set.copyOf(held);
      }
    }
    byte[] log = Files.readAllBytes(files.getLast());
    List<Batch> held = LogFormat.scanLog(log).batches();
    int index = held.indexOf(target);
    int position =
        RunFiles.encodeLog(held.subList(0, index)).length
            + random.nextInt(LogFormat.HEADER_BYTES + 5);
    if (random.nextBoolean()) {
      RunFiles.corruptFile(files.getLast(), (position + 0.5) / log.length);
      return Set.of(target);
    }
    Files.write(files.getLast(), Arrays.copyOf(log, position));
    return Set.copyOf(held.subList(index, held.size()));
  }

  private static void damageFile(Path file, SplittableRandom random) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    switch (random.nextInt(4)) {
      case 0 -> Files.delete(file);
      case 1 -> Files.write(file, Arrays.copyOf(contents, random.nextInt(contents.length)));
      default -> RunFiles.corruptFile(file, random.nextDouble());
    }
  }
}
