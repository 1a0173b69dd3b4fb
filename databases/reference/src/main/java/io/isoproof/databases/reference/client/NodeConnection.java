package io.isoproof.databases.reference.client;

import io.isoproof.api.Node;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.protocol.Port;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One TCP connection to a node. Its methods are thread-safe; its state is owned by the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class NodeConnection {
  /** A reply, whose {@code body} is valid only during the callbacks of its future. */
  record Reply(byte result, ByteBuf body) {}

  private record PendingReply(
      CompletableFuture<Reply> reply, Consumer<ByteBuf> earlyResultListener) {}

  private final Node node;
  private final ChannelFuture connectAttempt;
  private final Map<Long, PendingReply> pendingReplies = new HashMap<>();
  private long lastRequestId;
  private long silenceStartTime;
  private volatile Duration requestInterval = Duration.ZERO;

  /**
   * Starts to connect. Requests wait for the connection, and {@link #close} cancels the attempt.
   */
  NodeConnection(Node node, AccessToken token, EventLoopGroup eventLoop) {
    this.node = node;
    connectAttempt =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .handler(Frames.createInitializer(Frames.MAX_REPLY_LENGTH, ReplyHandler::new))
            .connect(Port.CLIENT.getAddress(node));
    // Listeners run in order, so the token precedes each request, whose flush also sends it.
    connectAttempt.addListener(
        _ -> {
          Channel channel = connectAttempt.channel();
          if (channel.isActive()) {
            channel.write(
                Frames.createFrame(channel, 0, Frames.AUTHENTICATE).writeBytes(token.getBytes()));
          }
        });
  }

  Node getNode() {
    return node;
  }

  boolean isOpen() {
    return connectAttempt.channel().isOpen();
  }

  /** Returns the time between requests that the node has asked for. */
  Duration getRequestInterval() {
    return requestInterval;
  }

  /** Returns how long requests have been pending without any reply. Call it on the event loop. */
  Duration getSilenceDuration() {
    return Duration.ofNanos(pendingReplies.isEmpty() ? 0 : System.nanoTime() - silenceStartTime);
  }

  /**
   * Sends a request, and applies {@code decoder} to its reply on the event loop. The future fails
   * if the connection closes.
   */
  <T> CompletableFuture<T> sendRequest(byte type, ByteBuf body, Function<Reply, T> decoder) {
    return sendRequest(type, body, decoder, _ -> {});
  }

  /** Also passes the body of {@link Frames#EARLY_RESULTS} to {@code earlyResultListener}. */
  <T> CompletableFuture<T> sendRequest(
      byte type, ByteBuf body, Function<Reply, T> decoder, Consumer<ByteBuf> earlyResultListener) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    CompletableFuture<T> decodedReply = reply.thenApply(decoder);
    connectAttempt.addListener(
        _ -> {
          Channel channel = connectAttempt.channel();
          if (channel.isActive()) {
            if (pendingReplies.isEmpty()) {
              silenceStartTime = System.nanoTime();
            }
            pendingReplies.put(++lastRequestId, new PendingReply(reply, earlyResultListener));
            channel.writeAndFlush(
                Frames.createFrame(channel, lastRequestId, type).writeBytes(body));
          } else {
            reply.completeExceptionally(new StoreException(ErrorCode.CONNECTION_LOST));
          }
        });
    return decodedReply;
  }

  void close() {
    connectAttempt.channel().close();
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      silenceStartTime = System.nanoTime();
      long requestId = frame.readLong();
      byte result = frame.readByte();
      PendingReply pending =
          Objects.requireNonNull(
              pendingReplies.get(requestId), "The reply has an unknown request ID");
      if (result == Frames.EARLY_RESULTS) {
        pending.earlyResultListener().accept(frame);
      } else if (result == Frames.PACING_NOTICE) {
        requestInterval = Duration.ofNanos(frame.readLong());
      } else {
        pendingReplies.remove(requestId);
        pending.reply().complete(new Reply(result, frame));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      pendingReplies
          .values()
          .forEach(
              pending ->
                  pending
                      .reply()
                      .completeExceptionally(new StoreException(ErrorCode.CONNECTION_LOST)));
      pendingReplies.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
