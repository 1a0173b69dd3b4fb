package io.isoproof.databases.reference.peer;

import io.isoproof.databases.reference.protocol.AccessToken;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.NetUtils;

/** The factory of this transport, which Ratis instantiates by class name. Thread-safe. */
public final class SocketRpcType implements RpcType {
  private static final String ADDRESS_PROPERTY = "isoproof.reference.address";
  private static final String GUARD_PARAMETER = "isoproof.reference.guard";
  private static final String NODES_PARAMETER = "isoproof.reference.nodes";
  private static final String TOKEN_PARAMETER = "isoproof.reference.token";

  /** With a spare slot, one slow or failed follower delays no commit. */
  private static final int SPARE_QUORUM_SLOTS = 1;

  /** Makes a Ratis server use this transport, and listen on {@code address}. */
  public static void configureServer(RaftProperties properties, String address) {
    RaftConfigKeys.Rpc.setType(properties, new SocketRpcType());
    properties.set(ADDRESS_PROPERTY, address);
  }

  /**
   * Returns the parameters that give a Ratis server's transport its {@code guard} and {@code
   * token}.
   *
   * @param allNodes the group with every node, whether it is a member or not
   */
  public static Parameters createParameters(
      RecoveryGuard guard, AccessToken token, RaftGroup allNodes) {
    Parameters parameters = new Parameters();
    parameters.put(NODES_PARAMETER, allNodes, RaftGroup.class);
    parameters.put(GUARD_PARAMETER, guard, RecoveryGuard.class);
    parameters.put(TOKEN_PARAMETER, token, AccessToken.class);
    return parameters;
  }

  @Override
  public String name() {
    return getClass().getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new Factory(
        Objects.requireNonNull(parameters.get(GUARD_PARAMETER, RecoveryGuard.class)),
        Objects.requireNonNull(parameters.get(TOKEN_PARAMETER, AccessToken.class)),
        Objects.requireNonNull(parameters.get(NODES_PARAMETER, RaftGroup.class)));
  }

  private static final class Factory implements ServerFactory {
    private final RecoveryGuard guard;
    private final AccessToken token;
    private final RaftGroup allNodes;
    private final Semaphore quorumSlots;

    Factory(RecoveryGuard guard, AccessToken token, RaftGroup allNodes) {
      this.allNodes = allNodes;
      quorumSlots = new Semaphore(allNodes.getPeers().size() / 2 + SPARE_QUORUM_SLOTS);
      this.token = token;
      this.guard = guard;
    }

    @Override
    public RpcType getRpcType() {
      return new SocketRpcType();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      return new SocketRpc(
          server,
          NetUtils.createSocketAddr(server.getProperties().get(ADDRESS_PROPERTY)),
          token,
          guard,
          allNodes);
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division server, LeaderState state, FollowerInfo follower) {
      return new PipelinedLogAppender(
          server, state, follower, quorumSlots, guard.getBoundsFile(), token);
    }
  }
}
