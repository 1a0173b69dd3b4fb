package io.isoproof.recorder.network;

import io.isoproof.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a recorder for the addresses of the run's relays.
 *
 * @param announcedAddress the sender's own address, if it is a relay
 */
record ListRelays(@Nullable String announcedAddress) implements Request<ListRelays.Reply> {
  record Reply(List<String> addresses) {}
}
