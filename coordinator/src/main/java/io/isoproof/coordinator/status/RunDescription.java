package io.isoproof.coordinator.status;

import io.isoproof.coordinator.config.TestConfiguration;
import io.isoproof.coordinator.placement.Placement;

/** The part of a {@link RunManifest} that all coordinators of a run share. */
public record RunDescription(String runId, TestConfiguration configuration, Placement placement) {}
