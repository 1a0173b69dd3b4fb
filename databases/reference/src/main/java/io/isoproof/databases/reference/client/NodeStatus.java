package io.isoproof.databases.reference.client;

import io.isoproof.databases.reference.protocol.Frames;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/**
 * The reply to {@link Frames#STATUS}.
 *
 * @param leaderTerm the term in which the node leads, or {@link Frames#NO_TERM}
 * @param caughtUp whether the node has caught up since its start
 * @param leaderName the leader that the node knows, or an empty string
 */
record NodeStatus(long leaderTerm, boolean caughtUp, String leaderName) {
  static NodeStatus readFrom(ByteBuf body) {
    return new NodeStatus(
        body.readLong(), body.readBoolean(), body.toString(StandardCharsets.UTF_8));
  }
}
