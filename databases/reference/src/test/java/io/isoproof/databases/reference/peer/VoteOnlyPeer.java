package io.isoproof.databases.reference.peer;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Port;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/** Acts as a node that grants every vote, and receives no entry. */
public final class VoteOnlyPeer implements AutoCloseable {
  private final BoundsFile boundsFile;
  private final PeerListener listener;
  private volatile boolean leaderSeen;

  public VoteOnlyPeer(Cluster cluster, Node node) throws IOException {
    listener = new PeerListener("vote-only-peer", new AccessToken(cluster), this::serveRequest);
    boundsFile = new BoundsFile(BoundsFile.resolvePath(cluster.runId(), node));
    boundsFile.initializeBounds();
    listener.startListening(Port.RAFT.getAddress(node));
  }

  public boolean hasSeenLeader() {
    return leaderSeen;
  }

  private void serveRequest(PeerConnection connection) throws IOException {
    int type = connection.getInput().readByte();
    if (type == SocketRpc.APPEND_ENTRIES) {
      leaderSeen = true;
    } else if (type == SocketRpc.REQUEST_VOTE && !leaderSeen) {
      RequestVoteRequestProto request = connection.receiveMessage(RequestVoteRequestProto.parser());
      boundsFile.addTerm(request.getCandidateTerm());
      connection.sendMessage(
          RequestVoteReplyProto.newBuilder()
              .setServerReply(
                  RaftRpcReplyProto.newBuilder()
                      .setReplyId(request.getServerRequest().getReplyId())
                      .setSuccess(true))
              .setTerm(request.getCandidateTerm())
              .build());
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    boundsFile.close();
  }
}
