package io.isoproof.databases.reference.peer;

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

/** The factory of this transport, which Ratis instantiates by class name. */
public final class SocketRpcType implements RpcType, ServerFactory {
  private static final String ADDRESS_PROPERTY = "isoproof.reference.address";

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
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    return new PipelinedLogAppender(server, state, follower);
  }
}
