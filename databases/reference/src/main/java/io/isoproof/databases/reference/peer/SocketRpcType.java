package io.isoproof.databases.reference.peer;

import java.util.concurrent.Semaphore;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.NetUtils;
import org.jspecify.annotations.Nullable;

/** The factory of this transport, which Ratis instantiates by class name. Thread-safe. */
public final class SocketRpcType implements RpcType, ServerFactory {
  private static final String ADDRESS_PROPERTY = "isoproof.reference.address";

  /** With a spare slot, one slow or failed follower delays no commit. */
  private static final int SPARE_QUORUM_SLOTS = 1;

  private @Nullable Semaphore quorumSlots;

  /** Makes a Ratis server use this transport, and listen on {@code address}. */
  public static void configureServer(RaftProperties properties, String address) {
    RaftConfigKeys.Rpc.setType(properties, new SocketRpcType());
    properties.set(ADDRESS_PROPERTY, address);
  }

  @Override
  public RpcType getRpcType() {
    return this;
  }

  @Override
  public String name() {
    return getClass().getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return this;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return new SocketRpc(
        server, NetUtils.createSocketAddr(server.getProperties().get(ADDRESS_PROPERTY)));
  }

  @Override
  public synchronized LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    if (quorumSlots == null) {
      quorumSlots = new Semaphore(server.getGroup().getPeers().size() / 2 + SPARE_QUORUM_SLOTS);
    }
    return new PipelinedLogAppender(server, state, follower, quorumSlots);
  }
}
