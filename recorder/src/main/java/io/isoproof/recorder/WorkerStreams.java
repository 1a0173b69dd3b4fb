package io.isoproof.recorder;

import io.isoproof.history.batch.InvocationCounts;
import java.util.Map;

/**
 * Upper bounds of what the workers had recorded at some time.
 *
 * @param lengths the number of batches of each worker stream
 */
public record WorkerStreams(Map<Integer, Long> lengths, InvocationCounts invocationCounts) {}
