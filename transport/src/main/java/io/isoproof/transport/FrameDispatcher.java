package io.isoproof.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Performs the scope handshake of one channel, then routes its frames. Owned by the channel's event
 * loop.
 */
final class FrameDispatcher extends SimpleChannelInboundHandler<ByteBuf> {
  /** Which end of the connection this is. */
  enum Side {
    CLIENT,
    LISTENER
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(FrameDispatcher.class);
  private static final String HELLO_PREFIX = "isoproof/" + Protocol.VERSION + " ";
  private static final long MIN_HEARTBEAT_INTERVAL_MILLIS = 1000;
  private static final int HEARTBEATS_PER_IDLE_TIMEOUT = 4;
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 30;

  private final Side side;
  private final Protocol protocol;
  private final MessageCodec codec;
  private final ConnectionHandler handler;
  private final Executor requestExecutor;
  private final Connection connection;
  private final CompletableFuture<Connection> handshake;
  private boolean accepted;

  FrameDispatcher(
      Channel channel,
      Side side,
      Protocol protocol,
      ConnectionHandler handler,
      Executor requestExecutor,
      CompletableFuture<Connection> handshake) {
    this.requestExecutor = requestExecutor;
    this.side = side;
    this.protocol = protocol;
    this.codec = new MessageCodec(protocol.requestTypes());
    this.handler = handler;
    this.connection = new Connection(channel);
    this.handshake = handshake;
  }

  /** Appends the framing handlers and this dispatcher to the channel's pipeline. */
  void installHandlers() {
    int maxFrameLength = Connection.MAX_PAYLOAD_LENGTH + Connection.HEADER_LENGTH;
    long idleMillis = protocol.idleTimeout().toMillis();
    long heartbeatMillis =
        Math.max(MIN_HEARTBEAT_INTERVAL_MILLIS, idleMillis / HEARTBEATS_PER_IDLE_TIMEOUT);
    connection
        .getChannel()
        .pipeline()
        .addLast(
            new IdleStateHandler(idleMillis, heartbeatMillis, 0, TimeUnit.MILLISECONDS),
            new LengthFieldBasedFrameDecoder(maxFrameLength, 0, Integer.BYTES, 0, Integer.BYTES),
            new FrameEncoder(),
            this);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var _ =
        context
            .executor()
            .schedule(this::expireHandshake, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (side == Side.CLIENT) {
      connection.send(FrameType.HELLO, Unpooled.wrappedBuffer(encodeHello()));
    }
  }

  private void expireHandshake() {
    if (!accepted) {
      failHandshake("no answer within " + HANDSHAKE_TIMEOUT_SECONDS + " s");
      connection.close();
    }
  }

  private void failHandshake(String reason) {
    handshake.completeExceptionally(
        new IOException("The handshake with " + connection + " failed: " + reason));
  }

  private byte[] encodeHello() {
    return (HELLO_PREFIX + protocol.scope()).getBytes(UTF_8);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (!connection.isOpen()) {
      return;
    }
    requireBytes(frame, 1);
    FrameType type = FrameType.fromCode(frame.readByte());
    if (accepted) {
      dispatchFrame(type, frame);
    } else if (!handshake.isDone()) {
      continueHandshake(type, frame);
    }
  }

  private void continueHandshake(FrameType type, ByteBuf payload) {
    if (side == Side.LISTENER && type == FrameType.HELLO) {
      if (MessageDigest.isEqual(encodeHello(), ByteBufUtil.getBytes(payload))) {
        connection.send(FrameType.ACCEPT, Unpooled.EMPTY_BUFFER);
        openConnection();
      } else {
        String reason = "The listener belongs to another run, service or Isoproof version";
        failHandshake(reason);
        connection.rejectPeer(reason);
      }
    } else if (side == Side.CLIENT && type == FrameType.ACCEPT) {
      openConnection();
    } else if (side == Side.CLIENT && type == FrameType.REJECT) {
      handshake.completeExceptionally(new RequestFailedException(payload.toString(UTF_8)));
      connection.close();
    } else {
      throw new CorruptedFrameException("Frame type " + type + " before the handshake");
    }
  }

  private void openConnection() {
    accepted = true;
    handler.onOpen(connection);
    handshake.complete(connection);
  }

  private void dispatchFrame(FrameType type, ByteBuf payload) {
    switch (type) {
      case BINARY -> handler.onFrame(connection, payload);
      case HEARTBEAT -> {}
      case REQUEST, REPLY, FAILURE -> {
        requireBytes(payload, Long.BYTES);
        long requestId = payload.readLong();
        byte[] body = ByteBufUtil.getBytes(payload);
        if (type == FrameType.REQUEST) {
          requestExecutor.execute(() -> serveRequest(requestId, body));
        } else {
          connection.completeRequest(type, requestId, body);
        }
      }
      case HELLO, ACCEPT, REJECT ->
          throw new CorruptedFrameException("Frame type " + type + " after the handshake");
    }
  }

  private static void requireBytes(ByteBuf frame, int length) {
    if (!frame.isReadable(length)) {
      throw new CorruptedFrameException(
          "Expected " + length + " more bytes in the frame, found " + frame.readableBytes());
    }
  }

  private void serveRequest(long requestId, byte[] json) {
    try {
      Object reply = handler.onRequest(connection, codec.decodeRequest(json));
      connection.sendMessage(FrameType.REPLY, requestId, MessageCodec.encodeReply(reply));
    } catch (Exception e) {
      LOGGER.debug("A request from {} failed", connection, e);
      connection.sendMessage(FrameType.FAILURE, requestId, MessageCodec.encodeFailure(e));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (accepted) {
      handler.onReadComplete(connection);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (accepted && event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.WRITER_IDLE) {
        connection.send(FrameType.HEARTBEAT, Unpooled.EMPTY_BUFFER);
      } else {
        connection.close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connection.failPendingRequests();
    if (accepted) {
      handler.onClose(connection);
    } else {
      failHandshake(
          "the connection closed. Either one end is exiting, or they lack the same credentials");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (accepted && !(cause instanceof IOException)) {
      LOGGER.warn("Closing the connection to {}", connection, cause);
    }
    handshake.completeExceptionally(cause);
    connection.close();
  }
}
