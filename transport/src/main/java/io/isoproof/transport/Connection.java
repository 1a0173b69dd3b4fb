package io.isoproof.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** One authenticated connection. Either end may send frames and requests. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class Connection implements AutoCloseable {
  /** The limit for a frame's payload, in bytes. */
  public static final int MAX_PAYLOAD_LENGTH = 64 << 20;

  static final int HEADER_LENGTH = Integer.BYTES + 1;

  private final Channel channel;
  private final AtomicLong lastRequestId = new AtomicLong();
  private final Map<Long, CompletableFuture<byte[]>> pendingReplies = new ConcurrentHashMap<>();

  Connection(Channel channel) {
    this.channel = channel;
  }

  /** Returns the channel, for its allocator, event loop, attributes and flow control. */
  public Channel getChannel() {
    return channel;
  }

  public InetSocketAddress getRemoteAddress() {
    return (InetSocketAddress) channel.remoteAddress();
  }

  public boolean isOpen() {
    return channel.isActive();
  }

  /** Queues a binary frame until {@link #flush}. Takes ownership of {@code payload}. */
  public void writeFrame(ByteBuf payload) {
    channel.write(new Frame(FrameType.BINARY, payload), channel.voidPromise());
  }

  /** Sends a binary frame at once. Takes ownership of {@code payload}. */
  public void sendFrame(ByteBuf payload) {
    send(FrameType.BINARY, payload);
  }

  public void flush() {
    channel.flush();
  }

  /**
   * Sends a request. The future fails with {@link RequestFailedException} if the peer's handler
   * failed, with {@link TimeoutException}, or with another {@link IOException} if the connection
   * closed. Its callbacks may run on the event loop.
   */
  public <R> CompletableFuture<R> sendRequest(Request<R> request, Duration timeout) {
    long requestId = lastRequestId.incrementAndGet();
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    pendingReplies.put(requestId, reply);
    reply
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> pendingReplies.remove(requestId));
    try {
      sendMessage(FrameType.REQUEST, requestId, MessageCodec.encodeRequest(request));
    } catch (IOException | IllegalArgumentException e) {
      reply.completeExceptionally(e);
    }
    if (!isOpen()) {
      failPendingRequests();
    }
    return reply.thenApply(
        json -> {
          try {
            return MessageCodec.decodeReply(request, json);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        });
  }

  /** The blocking form of {@link #sendRequest}. Must not be called on an event loop. */
  public <R> R call(Request<R> request, Duration timeout) throws IOException {
    String requestName = request.getClass().getSimpleName();
    try {
      return sendRequest(request, timeout).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for a reply to " + requestName);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new SocketTimeoutException(
            "No reply to %s from %s within %d ms".formatted(requestName, this, timeout.toMillis()));
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }

  /** Blocks until the connection is closed. */
  public void awaitClose() throws InterruptedException {
    channel.closeFuture().await();
  }

  @Override
  public void close() {
    channel.close();
  }

  @Override
  public String toString() {
    return String.valueOf(channel.remoteAddress());
  }

  void send(FrameType type, ByteBuf payload) {
    channel.writeAndFlush(new Frame(type, payload), channel.voidPromise());
  }

  void sendMessage(FrameType type, long requestId, byte[] body) {
    send(type, Unpooled.wrappedBuffer(Unpooled.copyLong(requestId), Unpooled.wrappedBuffer(body)));
  }

  void rejectPeer(String reason) {
    channel
        .writeAndFlush(new Frame(FrameType.REJECT, Unpooled.copiedBuffer(reason, UTF_8)))
        .addListener(ChannelFutureListener.CLOSE);
  }

  /** Completes a pending request. A reply that arrives after its timeout is ignored. */
  void completeRequest(FrameType type, long requestId, byte[] body) {
    CompletableFuture<byte[]> reply = pendingReplies.get(requestId);
    if (reply == null) {
      return;
    }
    if (type == FrameType.REPLY) {
      reply.complete(body);
    } else {
      reply.completeExceptionally(MessageCodec.decodeFailure(body));
    }
  }

  void failPendingRequests() {
    for (CompletableFuture<byte[]> reply : pendingReplies.values()) {
      reply.completeExceptionally(new IOException("The connection to " + this + " is closed"));
    }
  }
}
