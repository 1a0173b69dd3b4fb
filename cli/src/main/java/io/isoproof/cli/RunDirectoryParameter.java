package io.isoproof.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** The optional run directory of {@code status}, {@code stop} and {@code fetch}. */
class RunDirectoryParameter {
  @Parameters(
      arity = "0..1",
      paramLabel = "RUN",
      description = "The run directory. Default: the active or else the latest run under runs/.")
  @Nullable Path directory;
}
