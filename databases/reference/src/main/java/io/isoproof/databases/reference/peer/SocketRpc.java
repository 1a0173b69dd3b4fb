package io.isoproof.databases.reference.peer;

import io.isoproof.databases.reference.protocol.AccessToken;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.NetUtils;
import org.jspecify.annotations.Nullable;

/**
 * Serves Raft requests, and sends the infrequent ones, each over a new connection. A request is a
 * type byte and a length-delimited Ratis message; an error closes the connection. Thread-safe.
 */
final class SocketRpc implements RaftServerRpc {
  static final int APPEND_ENTRIES = 1;
  static final int INSTALL_SNAPSHOT = 2;
  static final int REQUEST_VOTE = 3;
  private static final int START_ELECTION = 4;

  /** Has no request message. The reply is a {@link PeerStatus}. */
  static final int STATUS = 5;

  static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

  private final RaftServer server;
  private final InetSocketAddress address;
  private final Map<RaftPeerId, String> peerAddresses = new ConcurrentHashMap<>();
  private final AccessToken token;
  private final RecoveryGuard guard;
  private final RaftGroup allNodes;
  private volatile @Nullable PeerListener listener;

  /** Guarded by this monitor. */
  private boolean electionsPaused;

  SocketRpc(
      RaftServer server,
      InetSocketAddress address,
      AccessToken token,
      RecoveryGuard guard,
      RaftGroup allNodes) {
    this.allNodes = allNodes;
    this.server = server;
    this.token = token;
    this.guard = guard;
    this.address = address;
  }

  @Override
  public RpcType getRpcType() {
    return new SocketRpcType();
  }

  /**
   * Returns an unresolved address, because Ratis would do a reverse DNS lookup on a resolved one.
   */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(address.getHostString(), address.getPort());
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    peers.forEach(peer -> peerAddresses.put(peer.getId(), peer.getAddress()));
  }

  @Override
  public void start() throws IOException {
    listener = new PeerListener("raft-server", token, this::serveRequests);
    listener.startListening(address);
    RaftServer.Division division = getDivision();
    List<RaftPeer> peers =
        allNodes.getPeers().stream().filter(peer -> !peer.getId().equals(server.getId())).toList();
    Thread.ofPlatform()
        .daemon()
        .name("recovery")
        .start(
            new PeerStatusPoller(
                peers, token, guard, () -> getStatus(division), division.getInfo()));
  }

  private RaftServer.Division getDivision() throws IOException {
    return server.getDivision(server.getGroupIds().iterator().next());
  }

  @Override
  public void close() throws IOException {
    if (listener != null) {
      listener.close();
    }
  }

  @Override
  public void handleException(RaftPeerId peer, Exception error, boolean reconnect) {
    // No connection outlives its request.
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    guard.checkOwnCandidacy(request);
    return callPeer(
        request.getServerRequest().getReplyId(),
        REQUEST_VOTE,
        request,
        RequestVoteReplyProto.parser());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return callPeer(
        request.getServerRequest().getReplyId(),
        APPEND_ENTRIES,
        request,
        AppendEntriesReplyProto.parser());
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return callPeer(
        request.getServerRequest().getReplyId(),
        INSTALL_SNAPSHOT,
        request,
        InstallSnapshotReplyProto.parser());
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return callPeer(
        request.getServerRequest().getReplyId(),
        START_ELECTION,
        request,
        StartLeaderElectionReplyProto.parser());
  }

  private <T> T callPeer(ByteString peerId, int type, MessageLite request, Parser<T> replyParser)
      throws IOException {
    InetSocketAddress peerAddress =
        NetUtils.createSocketAddr(peerAddresses.get(RaftPeerId.valueOf(peerId)));
    try (Socket socket = new Socket()) {
      PeerConnection connection =
          PeerConnection.connectSocket(socket, peerAddress, token, REPLY_TIMEOUT);
      connection.sendRequest(type, request);
      return connection.receiveMessage(replyParser);
    }
  }

  private void serveRequests(PeerConnection connection) throws IOException {
    while (true) {
      int type = connection.getInput().readByte();
      switch (type) {
        case APPEND_ENTRIES -> serveQueuedAppends(connection);
        case INSTALL_SNAPSHOT ->
            connection.sendMessage(
                serveInstallation(connection.receiveMessage(InstallSnapshotRequestProto.parser())));
        case REQUEST_VOTE ->
            connection.sendMessage(
                serveVote(connection.receiveMessage(RequestVoteRequestProto.parser())));
        case START_ELECTION ->
            connection.sendMessage(
                server.startLeaderElection(
                    connection.receiveMessage(StartLeaderElectionRequestProto.parser())));
        case STATUS -> getStatusForPeer(getDivision()).writeTo(connection.getOutput());
        default -> throw new IOException("Unknown Raft request type " + type);
      }
    }
  }

  /**
   * Merges the requests that have arrived, so that they share one fsync and one result. A leader
   * pipelines nothing but consecutive appends of one term.
   */
  private void serveQueuedAppends(PeerConnection connection) throws IOException {
    AppendEntriesRequestProto.Builder merged =
        connection.receiveMessage(AppendEntriesRequestProto.parser()).toBuilder();
    int requestCount = 1;
    for (; connection.getInput().available() > 0; requestCount++) {
      if (connection.getInput().readByte() != APPEND_ENTRIES) {
        throw new IOException("Only append requests may be pipelined");
      }
      AppendEntriesRequestProto next =
          connection.receiveMessage(AppendEntriesRequestProto.parser());
      merged.addAllEntries(next.getEntriesList()).setLeaderCommit(next.getLeaderCommit());
    }
    MessageLite reply = serveAppend(merged.build());
    for (; requestCount > 0; requestCount--) {
      reply.writeDelimitedTo(connection.getOutput());
    }
    connection.getOutput().flush();
  }

  /**
   * Ratis checks an append's term under its lock, but writes the entries later. This monitor makes
   * the two steps atomic, so that a vote or another leader's request sees every entry that this
   * node is going to acknowledge.
   */
  private synchronized MessageLite serveAppend(AppendEntriesRequestProto request)
      throws IOException {
    guard.checkLeaderTerm(request.getLeaderTerm());
    AppendEntriesReplyProto reply = server.appendEntries(request);
    pauseElectionsUnlessMember();
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
        && request.getEntriesCount() > 0) {
      guard
          .getBoundsFile()
          .addAcknowledgement(TermIndex.valueOf(request.getEntriesList().getLast()));
    }
    return reply;
  }

  private synchronized MessageLite serveInstallation(InstallSnapshotRequestProto request)
      throws IOException {
    guard.checkLeaderTerm(request.getLeaderTerm());
    // Unlike an append, this changes the configuration while the election timer runs.
    setElectionsPaused(true);
    try {
      return server.installSnapshot(request);
    } finally {
      pauseElectionsUnlessMember();
    }
  }

  /**
   * Ratis closes a candidate that is not in its own latest configuration. A leaving or joining node
   * must instead keep answering votes and status requests.
   */
  private synchronized void pauseElectionsUnlessMember() throws IOException {
    setElectionsPaused(
        getDivision().getRaftConf().getCurrentPeers().stream()
            .noneMatch(peer -> peer.getId().equals(server.getId())));
  }

  /** A node that has started as no member is not running yet, and has no election timer. */
  private synchronized void setElectionsPaused(boolean paused) throws IOException {
    if (paused != electionsPaused
        && getDivision().getInfo().getLifeCycleState() == LifeCycle.State.RUNNING) {
      ClientId client = ClientId.randomId();
      RaftGroupId group = allNodes.getGroupId();
      var _ =
          server.leaderElectionManagement(
              paused
                  ? LeaderElectionManagementRequest.newPause(client, server.getId(), group, 0)
                  : LeaderElectionManagementRequest.newResume(client, server.getId(), group, 0));
      electionsPaused = paused;
    }
  }

  private synchronized MessageLite serveVote(RequestVoteRequestProto request) throws IOException {
    guard.checkCandidate(request);
    // A removed node keeps running, so that the peers that recover get its status.
    return server.requestVote(request).toBuilder().clearShouldShutdown().build();
  }

  private synchronized PeerStatus getStatusForPeer(RaftServer.Division division) {
    return getStatus(division)
        .restrictTo(division.getRaftConf(), server.getId(), allNodes.getPeers().size());
  }

  private synchronized PeerStatus getStatus(RaftServer.Division division) {
    return guard.getStatus(division);
  }
}
