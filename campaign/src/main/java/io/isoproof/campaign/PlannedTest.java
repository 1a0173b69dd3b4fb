package io.isoproof.campaign;

import io.isoproof.run.config.TestFile;
import java.nio.file.Path;
import java.util.Map;

/**
 * One combination of a test file's matrix.
 *
 * @param overrides the command line's, and then the combination's. They may hold local options
 * @param declaresSeed false if the seed of {@code test} is only a placeholder
 */
public record PlannedTest(
    TestIdentity identity,
    Path file,
    Map<String, String> overrides,
    TestFile test,
    boolean declaresSeed) {}
