package io.isoproof.databases.reference.server;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.protocol.LatencyLog;
import io.isoproof.databases.reference.replication.Membership;
import io.isoproof.databases.reference.replication.Replica;
import io.isoproof.databases.reference.transaction.TransactionEngine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one client connection. Owned by its channel's event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class RequestHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestHandler.class);
  private static final LatencyLog REQUEST_LATENCY = new LatencyLog("Requests in the leader");

  private final String runId;
  private final List<Node> nodes;
  private final AccessToken token;
  private final TransactionEngine engine;
  private final Replica replica;
  private final RequestPacing pacing;
  private Duration announcedInterval = Duration.ZERO;
  private boolean authenticated;

  RequestHandler(Cluster cluster, TransactionEngine engine, Replica replica, RequestPacing pacing) {
    runId = cluster.runId();
    nodes = cluster.nodes();
    token = new AccessToken(cluster);
    this.engine = engine;
    this.replica = replica;
    this.pacing = pacing;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    pacing.addConnection();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    pacing.removeConnection();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
    long requestId = request.readLong();
    byte type = request.readByte();
    if (!authenticated) {
      if (type != Frames.AUTHENTICATE || !token.matches(ByteBufUtil.getBytes(request))) {
        throw new IllegalArgumentException("The client lacks the secret of run " + runId);
      }
      authenticated = true;
      return;
    }
    queuePacingNotice(context.channel(), requestId);
    switch (type) {
      case Frames.STEP_DOWN -> stepDown(context.channel(), requestId);
      case Frames.ADD_MEMBER, Frames.REMOVE_MEMBER ->
          changeMembership(context.channel(), requestId, type, request);
      case Frames.MEMBERSHIP_VERSION ->
          context.writeAndFlush(
              Frames.createFrame(context.channel(), requestId, Frames.OK)
                  .writeLong(replica.getMembership().getVersion()));
      case Frames.STATUS -> reportStatus(context.channel(), requestId, request);
      case Frames.EXECUTE -> executeTransactions(context.channel(), requestId, request);
      default -> throw new IllegalArgumentException("Unknown request type " + type);
    }
  }

  private void queuePacingNotice(Channel channel, long requestId) {
    Duration interval = pacing.getRequestInterval();
    if (!interval.equals(announcedInterval)) {
      announcedInterval = interval;
      channel.write(
          Frames.createFrame(channel, requestId, Frames.PACING_NOTICE)
              .writeLong(interval.toNanos()));
    }
  }

  private void stepDown(Channel channel, long requestId) {
    sendResult(channel, requestId, replica.stepDown());
  }

  private void changeMembership(Channel channel, long requestId, byte type, ByteBuf request) {
    Node node = nodes.get(request.readInt());
    Membership membership = replica.getMembership();
    CompletableFuture<Boolean> result;
    if (replica.getLeaderTerm() == Frames.NO_TERM) {
      result = CompletableFuture.completedFuture(false);
    } else if (type == Frames.ADD_MEMBER) {
      result = membership.addMember(node);
    } else if (membership.isLocalNode(node)) {
      result = replica.yieldLeadership().thenApply(_ -> false);
    } else {
      result = membership.removeMember(node, request.readLong());
    }
    sendResult(channel, requestId, result);
  }

  private static void sendResult(
      Channel channel, long requestId, CompletableFuture<Boolean> result) {
    result.thenAccept(
        succeeded ->
            channel.writeAndFlush(
                Frames.createFrame(channel, requestId, succeeded ? Frames.OK : Frames.NOT_LEADER)));
  }

  private void reportStatus(Channel channel, long requestId, ByteBuf request) {
    if (!runId.equals(request.toString(StandardCharsets.UTF_8))) {
      throw new IllegalArgumentException("The client does not belong to run " + runId);
    }
    ByteBuf reply =
        Frames.createFrame(channel, requestId, Frames.OK)
            .writeLong(replica.getLeaderTerm())
            .writeBoolean(replica.isCaughtUp());
    replica
        .findLeaderName()
        .ifPresent(name -> reply.writeCharSequence(name, StandardCharsets.UTF_8));
    channel.writeAndFlush(reply);
  }

  private void executeTransactions(Channel channel, long requestId, ByteBuf request) {
    long leaderTerm = replica.getLeaderTerm();
    if (leaderTerm == Frames.NO_TERM) {
      channel.writeAndFlush(Frames.createFrame(channel, requestId, Frames.NOT_LEADER));
      return;
    }
    long arrivalNanos = System.nanoTime();
    ByteBuf reply = Frames.createFrame(channel, requestId, Frames.OK);
    try {
      engine
          .executeTransactions(
              leaderTerm, request, reply, results -> sendEarlyResults(channel, requestId, results))
          .whenComplete(
              (_, error) -> {
                if (error != null) {
                  reply.clear().writeLong(requestId).writeByte(Frames.COMMIT_UNKNOWN);
                }
                // A direct write could overtake early results that another thread has queued.
                channel
                    .eventLoop()
                    .execute(
                        () -> {
                          channel.writeAndFlush(reply);
                          REQUEST_LATENCY.addSample(arrivalNanos);
                        });
              });
    } catch (RuntimeException e) {
      reply.release();
      throw e;
    }
  }

  /** Under pacing, packets are the limit, so the results share one with the reply. */
  private void sendEarlyResults(Channel channel, long requestId, ByteBuf results) {
    channel.write(Frames.createFrame(channel, requestId, Frames.EARLY_RESULTS).writeBytes(results));
    if (pacing.getRequestInterval().isZero()) {
      channel.flush();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.warn(
        "Closing the connection from {}: {}", context.channel().remoteAddress(), cause.toString());
    context.close();
  }
}
