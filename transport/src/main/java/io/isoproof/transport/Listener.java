package io.isoproof.transport;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import java.net.InetSocketAddress;

/** A listening socket and the connections that it accepted. Thread-safe. */
public final class Listener implements AutoCloseable {
  private final Channel serverChannel;
  private final ChannelGroup acceptedChannels;

  Listener(Channel serverChannel, ChannelGroup acceptedChannels) {
    this.serverChannel = serverChannel;
    this.acceptedChannels = acceptedChannels;
  }

  /** Returns the bound address, with the assigned port if port 0 was requested. */
  public InetSocketAddress getAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  /** Closes the socket and its connections. Must not be called on an event loop. */
  @Override
  public void close() {
    serverChannel.close().awaitUninterruptibly();
    acceptedChannels.close().awaitUninterruptibly();
  }
}
