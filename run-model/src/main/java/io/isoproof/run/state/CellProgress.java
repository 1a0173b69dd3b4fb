package io.isoproof.run.state;

import io.isoproof.run.log.RunPhase;

/**
 * One cell in the status of its run.
 *
 * @param phase the last phase that the cell reported
 * @param reachable false if none of its coordinators answers, and it has no outcome
 * @param description its progress line, its outcome, or that it is unreachable
 */
public record CellProgress(String name, RunPhase phase, boolean reachable, String description) {}
