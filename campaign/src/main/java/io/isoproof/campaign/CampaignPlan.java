package io.isoproof.campaign;

import io.isoproof.core.config.OptionDigests;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.config.TestMatrix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one {@code isoproof campaign} command asks for.
 *
 * @param digest equal for two commands if the second may resume the first
 */
public record CampaignPlan(List<PlannedTest> tests, Options options, String digest) {
  /**
   * The command's options that decide which runs there are.
   *
   * @param overrides the values of {@code --set}
   * @param seedCount the runs of each test, or with {@code timeLimit} the fewest
   */
  public record Options(
      Map<String, String> overrides,
      int seedCount,
      @Nullable Duration timeLimit,
      @Nullable String label) {}

  /**
   * Parses every combination of {@code files}.
   *
   * @throws ConfigurationException if one is wrong, or cannot be part of a campaign
   */
  public static CampaignPlan createPlan(List<Path> files, Options options) throws IOException {
    TestFileParser parser = new TestFileParser();
    options.overrides.forEach((key, value) -> parser.addOverride("--set", key, value));
    List<PlannedTest> tests = new ArrayList<>();
    StringBuilder input = new StringBuilder(options.toString());
    for (Path file : files) {
      if (Files.exists(file) && !Files.isRegularFile(file)) {
        throw new ConfigurationException(
            file + " is not a regular file. Each run reads its test file again.");
      }
      List<TestMatrix.Combination> combinations = TestMatrix.parseCombinations(parser, file);
      String fileText = PlannedTest.readText(file);
      for (TestMatrix.Combination combination : combinations) {
        Map<String, String> overrides = new LinkedHashMap<>(options.overrides);
        overrides.putAll(combination.overrides());
        TestIdentity identity =
            new TestIdentity(combination.test().configuration().name(), combination.labels());
        tests.add(
            new PlannedTest(
                identity,
                file,
                fileText,
                overrides,
                combination.test(),
                combination.declaresSeed()));
        input.append('\0').append(identity.formatTitle());
      }
      input.append('\0').append(fileText);
    }
    validateTests(tests, options);
    return new CampaignPlan(
        tests, options, OptionDigests.computeDigest(input.toString(), "campaign"));
  }

  private static void validateTests(List<PlannedTest> tests, Options options) {
    Map<TestIdentity, Path> filesByIdentity = new HashMap<>();
    for (PlannedTest planned : tests) {
      TestConfiguration test = planned.test().configuration();
      Path otherFile = filesByIdentity.put(planned.identity(), planned.file());
      if (otherFile != null) {
        throw new ConfigurationException(
            "%s and %s both have the test '%s'. Give one of them another 'name'."
                .formatted(otherFile, planned.file(), planned.identity().formatTitle()));
      }
      if (test.database().leaveRunning()) {
        throw new ConfigurationException(
            planned.file()
                + ": database.leave-running would leave the nodes of every run. Remove it.");
      }
      if (options.timeLimit != null && test.duration().compareTo(options.timeLimit) >= 0) {
        throw new ConfigurationException(
            "%s: the duration of %s does not fit in --time-limit %s."
                .formatted(
                    planned.file(),
                    Quantities.formatDuration(test.duration()),
                    Quantities.formatDuration(options.timeLimit)));
      }
    }
  }
}
