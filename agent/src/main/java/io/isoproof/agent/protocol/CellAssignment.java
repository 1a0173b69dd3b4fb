package io.isoproof.agent.protocol;

import java.util.List;

/**
 * An agent's part in a run with cells.
 *
 * @param runId the ID of the cell's own run
 * @param coordinators {@code host:port} of the cell's coordinator, its standby and their
 *     replacements
 * @param roles the roles that the agent offers to them, if its configuration allows those
 */
public record CellAssignment(String runId, List<String> coordinators, List<Role> roles) {}
