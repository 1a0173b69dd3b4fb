package io.isoproof.transport;

import io.isoproof.transport.FrameDispatcher.Side;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Event loops that listen and connect. With credentials every connection uses mutual TLS; without
 * them only loopback addresses are allowed. Thread-safe.
 */
public final class Transport implements AutoCloseable {
  /**
   * Names the source address of this process's loopback connections. An agent sets it, so that a
   * fault can select the packets of one process.
   */
  public static final String LOOPBACK_SOURCE_VARIABLE = "ISOPROOF_LOOPBACK_SOURCE";

  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  static {
    // Netty puts a MAC address in channel IDs, and warns if the network namespace has none.
    System.getProperties().putIfAbsent("io.netty.machineId", "00:00:00:00:00:01");
  }

  private final EventLoopGroup eventLoops;
  private final @Nullable Credentials credentials;

  /**
   * Starts {@code threadCount} event loops on daemon threads.
   *
   * @param credentialsDirectory the output of {@code isoproof credentials}, or null for loopback
   */
  public Transport(int threadCount, @Nullable Path credentialsDirectory) throws IOException {
    credentials = credentialsDirectory == null ? null : Credentials.load(credentialsDirectory);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("transport", true), NioIoHandler.newFactory());
  }

  /** Returns the event loops, for timers and for tasks that share a thread with handlers. */
  public EventLoopGroup getEventLoops() {
    return eventLoops;
  }

  /** Listens on {@code address}. {@code handler} serves all accepted connections. */
  public Listener listen(InetSocketAddress address, Protocol protocol, ConnectionHandler handler)
      throws IOException {
    checkAddress(address);
    ChannelGroup acceptedChannels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    Consumer<Channel> acceptChannel =
        channel -> {
          acceptedChannels.add(channel);
          configureChannel(channel, Side.LISTENER, protocol, handler, new CompletableFuture<>());
        };
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(acceptChannel))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot listen on " + Addresses.format(address) + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    return new Listener(binding.channel(), acceptedChannels);
  }

  /** Makes one connection attempt. The future completes after the handshake and {@code onOpen}. */
  public CompletableFuture<Connection> connect(
      InetSocketAddress address, Protocol protocol, ConnectionHandler handler) {
    try {
      checkAddress(address);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<Connection> handshake = new CompletableFuture<>();
    new Bootstrap()
        .group(eventLoops)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            createInitializer(
                channel -> configureChannel(channel, Side.CLIENT, protocol, handler, handshake)))
        .connect(address, selectSourceAddress(address))
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                handshake.completeExceptionally(attempt.cause());
              }
            });
    return handshake;
  }

  /** Fails if {@code address} is unresolved, or needs credentials that this transport lacks. */
  public void checkAddress(InetSocketAddress address) throws IOException {
    if (address.isUnresolved()) {
      throw new UnknownHostException("Cannot resolve host " + address.getHostString());
    }
    if (credentials == null && !address.getAddress().isLoopbackAddress()) {
      throw new IOException(
          "Address "
              + Addresses.format(address)
              + " is not loopback, so it requires mutual TLS. Generate credentials with"
              + " 'isoproof credentials DIRECTORY' and pass them with --credentials");
    }
  }

  private static @Nullable InetSocketAddress selectSourceAddress(InetSocketAddress target) {
    String source = System.getenv(LOOPBACK_SOURCE_VARIABLE);
    return source != null && target.getAddress().isLoopbackAddress()
        ? new InetSocketAddress(source, 0)
        : null;
  }

  private void configureChannel(
      Channel channel,
      Side side,
      Protocol protocol,
      ConnectionHandler handler,
      CompletableFuture<Connection> handshake) {
    if (credentials != null) {
      SslContext context =
          side == Side.CLIENT ? credentials.clientContext() : credentials.serverContext();
      SslHandler tlsHandler = context.newHandler(channel.alloc());
      tlsHandler.setHandshakeTimeoutMillis(0); // FrameDispatcher's timeout covers both handshakes.
      channel.pipeline().addLast(tlsHandler);
    }
    new FrameDispatcher(channel, side, protocol, handler, Thread::startVirtualThread, handshake)
        .installHandlers();
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> action) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        action.accept(channel);
      }
    };
  }

  /** Closes all listeners and connections. Must not be called on an event loop. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
