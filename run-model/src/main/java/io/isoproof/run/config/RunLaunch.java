package io.isoproof.run.config;

import org.jspecify.annotations.Nullable;

/**
 * How the user started a run. Only reports use it.
 *
 * @param replayCommand a shell command that repeats the run, without the values of local and secret
 *     options. Null in a run of an earlier release
 */
public record RunLaunch(@Nullable String label, @Nullable String replayCommand) {
  public static final RunLaunch UNKNOWN = new RunLaunch(null, null);
}
