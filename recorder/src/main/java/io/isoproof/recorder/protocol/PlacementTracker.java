package io.isoproof.recorder.protocol;

import io.isoproof.recorder.protocol.Message.PlacementGossip;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Keeps one process's {@link RecorderPlacement} current. Recorders and coordinators send theirs
 * periodically. Another client sends its own only while a recorder is disconnected, which a
 * replaced one is as soon as it learns of its replacement. Owned by one thread.
 */
public final class PlacementTracker {
  /** The {@code ownIndex} of a process that is no recorder. */
  public static final int CLIENT = -1;

  private static final long RECORDER_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** A thousand clients cost each of five recorders 200 messages a second. */
  private static final long CLIENT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final int ownIndex;
  private final List<? extends Endpoint> recorders;
  private final LongSupplier timer;
  private final long intervalNanos;
  private RecorderPlacement placement;
  private long sendNanos;
  private int recipient;
  private boolean announcing;

  /** Creates a tracker. Each of {@code recorders} must lead to its location in the placement. */
  public PlacementTracker(
      int ownIndex,
      RecorderPlacement placement,
      List<? extends Endpoint> recorders,
      LongSupplier timer) {
    this.ownIndex = ownIndex;
    this.placement = placement;
    this.recorders = recorders;
    this.timer = timer;
    announcing = ownIndex != CLIENT;
    intervalNanos = ownIndex == CLIENT ? CLIENT_INTERVAL_NANOS : RECORDER_INTERVAL_NANOS;
    sendNanos = timer.getAsLong() - intervalNanos;
  }

  public RecorderPlacement getPlacement() {
    return placement;
  }

  /** Adopts the greater locations of {@code other}, and sends the placement from now on. */
  public void announcePlacement(RecorderPlacement other) {
    mergePlacement(other);
    announcing = true;
  }

  /** Sends {@code location} to the recorders other than {@code index}, without adopting it. */
  public void proposeLocation(int index, RecorderLocation location) {
    for (int peer = 0; peer < recorders.size(); peer++) {
      if (peer != index) {
        recorders.get(peer).send(new PlacementGossip(placement.mergeLocation(index, location)));
        // This message lacks the location, so a recorder that has adopted it replies.
        recorders.get(peer).send(new PlacementGossip(placement));
      }
    }
  }

  /**
   * Adopts the greater locations of {@code other}.
   *
   * @throws RecorderReplacedException if one of them replaces this process
   */
  private void mergePlacement(RecorderPlacement other) {
    RecorderPlacement merged = placement.merge(other);
    if (ownIndex != CLIENT
        && !merged.getLocation(ownIndex).equals(placement.getLocation(ownIndex))) {
      throw new RecorderReplacedException(ownIndex, merged.getLocation(ownIndex).epoch());
    }
    placement = merged;
  }

  /** Merges {@code gossip}, and replies if its sender lacks a location. */
  public void onGossip(PlacementGossip gossip, Endpoint sender) {
    mergePlacement(gossip.placement());
    if (!placement.equals(gossip.placement())) {
      sender.send(new PlacementGossip(placement));
    }
  }

  /** Sends the placement to the next of {@code connectedRecorders}, if that is due. */
  public void onTick(List<Integer> connectedRecorders) {
    if (timer.getAsLong() - sendNanos >= intervalNanos
        && !connectedRecorders.isEmpty()
        && (announcing || connectedRecorders.size() < recorders.size())) {
      sendNanos = timer.getAsLong();
      recipient = (recipient + 1) % connectedRecorders.size();
      recorders.get(connectedRecorders.get(recipient)).send(new PlacementGossip(placement));
    }
  }
}
