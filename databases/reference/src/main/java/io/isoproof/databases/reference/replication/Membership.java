package io.isoproof.databases.reference.replication;

import io.isoproof.api.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftServer;

/**
 * A leader's changes to the members of the Raft group. Each result is true if the change is
 * committed, and false if it may or may not take effect. Thread-safe.
 */
public final class Membership {
  private final RaftServer.Division division;
  private final LongSupplier leaderTerm;
  private int joinCount;

  Membership(RaftServer.Division division, LongSupplier leaderTerm) {
    this.division = division;
    this.leaderTerm = leaderTerm;
  }

  /** Returns a number that changes with each term and each request to join. */
  public synchronized long getVersion() {
    return leaderTerm.getAsLong() << Integer.SIZE | joinCount;
  }

  /** Also succeeds if {@code node} is a member. No removal with an earlier version can follow. */
  public synchronized CompletableFuture<Boolean> addMember(Node node) {
    joinCount++;
    List<RaftPeer> members = listOtherMembers(node);
    members.add(RaftSettings.createPeer(node));
    return changeMembers(members);
  }

  /** Does nothing unless {@code version} is current, and two members remain, one of them this. */
  public synchronized CompletableFuture<Boolean> removeMember(Node node, long version) {
    List<RaftPeer> members = listOtherMembers(node);
    return version != getVersion() || members.size() < 2 || isLocalNode(node)
        ? CompletableFuture.completedFuture(false)
        : changeMembers(members);
  }

  public boolean isLocalNode(Node node) {
    return RaftSettings.getPeerId(node).equals(division.getId());
  }

  /** Returns whether the latest configuration in this node's log lacks the node. */
  public boolean isRemoved() {
    return division.getRaftConf().getCurrentPeers().stream()
        .noneMatch(peer -> peer.getId().equals(division.getId()));
  }

  private List<RaftPeer> listOtherMembers(Node node) {
    List<RaftPeer> members = new ArrayList<>(division.getRaftConf().getCurrentPeers());
    members.removeIf(peer -> peer.getId().equals(RaftSettings.getPeerId(node)));
    return members;
  }

  /**
   * Ratis accepts an unchanged configuration without asking a majority, and adds a member only once
   * that has acknowledged an entry. So an empty entry follows each request.
   */
  private CompletableFuture<Boolean> changeMembers(List<RaftPeer> members) {
    RaftServer server = division.getRaftServer();
    var groupId = division.getMemberId().getGroupId();
    long term = leaderTerm.getAsLong();
    try {
      CompletableFuture<RaftClientReply> change =
          server.setConfigurationAsync(
              new SetConfigurationRequest(
                  ClientId.randomId(), server.getId(), groupId, /* callId= */ 0, members));
      CompletableFuture<RaftClientReply> entry =
          server.submitClientRequestAsync(
              RaftClientRequest.newBuilder()
                  .setClientId(ClientId.randomId())
                  .setServerId(server.getId())
                  .setGroupId(groupId)
                  .setMessage(Message.EMPTY)
                  .setType(RaftClientRequest.writeRequestType())
                  .build());
      return change
          .thenCombine(entry, (first, second) -> first.isSuccess() && second.isSuccess())
          .handle(
              (succeeded, error) -> error == null && succeeded && leaderTerm.getAsLong() == term);
    } catch (IOException _) {
      return CompletableFuture.completedFuture(false);
    }
  }
}
