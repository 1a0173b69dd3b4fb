package io.isoproof.recorder;

import org.HdrHistogram.Histogram;

/**
 * Measurements of one {@link StreamWriter}.
 *
 * @param latencyMicros time from append to majority acknowledgement, for each batch acknowledged
 *     since the previous statistics were taken
 * @param longestStallMicros the longest time since the writer opened, an ongoing stall included,
 *     during which a batch was pending and none was acknowledged
 */
public record WriterStatistics(Histogram latencyMicros, long longestStallMicros) {}
