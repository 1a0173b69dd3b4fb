package io.isoproof.agent;

import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.service.CoordinatorLink;
import io.isoproof.transport.Connection;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** A network connection to a coordinator. */
record ConnectionLink(Connection connection) implements CoordinatorLink {
  @Override
  public boolean isOpen() {
    return connection.isOpen();
  }

  @Override
  public String getLocalHost() {
    return NetUtil.toAddressString(
        ((InetSocketAddress) connection.getChannel().localAddress()).getAddress());
  }

  @Override
  public CompletableFuture<Void> sendReport(CoordinatorRequest.Report report) {
    return connection.sendRequest(report, AgentProtocols.IDLE_TIMEOUT);
  }
}
