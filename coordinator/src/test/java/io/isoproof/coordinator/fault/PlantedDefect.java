package io.isoproof.coordinator.fault;

/** A violation of the protocol's assumptions, which the simulation must detect. */
enum PlantedDefect {
  NONE,
  INTENT_ACKNOWLEDGED_BEFORE_DURABLE,
  FENCE_FORGOTTEN,
  UNDO_LOG_NOT_SYNCED,
  FAILED_HEAL_COUNTED_AS_HEALED
}
