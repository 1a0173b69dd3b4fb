package io.isoproof.databases.reference.peer;

import io.isoproof.databases.reference.protocol.AccessToken;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.util.NetUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other nodes until this node has caught up and has a leader. Owned by the recovery
 * thread.
 */
final class PeerStatusPoller implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerStatusPoller.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final List<RaftPeer> peers;
  private final AccessToken token;
  private final RecoveryGuard guard;
  private final Supplier<PeerStatus> localStatus;
  private final DivisionInfo raftState;

  PeerStatusPoller(
      List<RaftPeer> peers,
      AccessToken token,
      RecoveryGuard guard,
      Supplier<PeerStatus> localStatus,
      DivisionInfo raftState) {
    this.raftState = raftState;
    this.peers = peers;
    this.token = token;
    this.guard = guard;
    this.localStatus = localStatus;
  }

  @Override
  public void run() {
    guard
        .getBoundsFile()
        .getEarlierBounds()
        .ifPresentOrElse(
            bounds -> LOGGER.info("Shared memory has {}", bounds),
            () ->
                LOGGER.info(
                    "Waiting for all {} peers, or for a caught-up majority with a leader",
                    peers.size()));
    try {
      // A later poll lowers the bounds if they name an uncommitted entry that has since been lost,
      // or a term in which no leader was elected.
      while (!localStatus.get().caughtUp() || raftState.getLeaderId() == null) {
        RecoveryBounds.deriveBounds(requestStatuses(), peers.size()).ifPresent(guard::updateBounds);
        Thread.sleep(POLL_INTERVAL);
      }
      LOGGER.info("Caught up at {}", localStatus.get().lastEntry());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private List<PeerStatus> requestStatuses() {
    return peers.stream()
        .gather(Gatherers.mapConcurrent(Math.max(1, peers.size()), this::requestStatus))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<PeerStatus> requestStatus(RaftPeer peer) {
    try (Socket socket = new Socket()) {
      PeerConnection connection =
          PeerConnection.connectSocket(
              socket, NetUtils.createSocketAddr(peer.getAddress()), token, SocketRpc.REPLY_TIMEOUT);
      connection.getOutput().writeByte(SocketRpc.STATUS);
      connection.getOutput().flush();
      return Optional.of(PeerStatus.readFrom(connection.getInput()));
    } catch (IOException e) {
      LOGGER.debug("Cannot get the status of {}", peer.getId(), e);
      return Optional.empty();
    }
  }
}
