package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.protocol.StreamCounts;

/**
 * Tells readers of an unsealed run that this directory is complete, and how much it held, so that
 * the loss of its newest files can be detected. Owned by the replica's thread.
 */
record MembershipFile(Disk disk, Membership identity) {
  /** Returns the file's contents, without any lengths if it is missing or corrupt. */
  Membership readContents() {
    try {
      return disk.readFile(RunLayout.MEMBERSHIP_FILE).map(Membership::fromBytes).orElse(identity);
    } catch (HistoryFormatException _) {
      return identity;
    }
  }

  void writeLengths(StreamCounts durableLengths, StreamCounts requiredLengths) {
    Membership contents =
        new Membership(
            identity.recorderIndex(),
            identity.recorderCount(),
            durableLengths.toMap(),
            requiredLengths.toMap());
    disk.writeFile(RunLayout.MEMBERSHIP_FILE, contents.toBytes());
  }
}
