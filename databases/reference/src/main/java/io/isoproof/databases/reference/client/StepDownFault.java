package io.isoproof.databases.reference.client;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Frames;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Makes the leader a follower, so that the nodes hold an election. Nothing is undone. */
public final class StepDownFault implements NodeFaultType {
  private static final long TIMEOUT_SECONDS = 10;

  @Override
  public String getName() {
    return "step-down";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.IMPAIRS_NODE;
  }

  @Override
  public boolean targetsPrimaries() {
    return true;
  }

  @Override
  public String applyFault(FaultContext context) throws IOException, InterruptedException {
    EventLoopGroup eventLoop = Frames.createEventLoop("step-down");
    try {
      boolean hasSteppedDown =
          new NodeConnection(context.getNode(), new AccessToken(context.getCluster()), eventLoop)
              .sendRequest(
                  Frames.STEP_DOWN, Unpooled.EMPTY_BUFFER, reply -> reply.result() == Frames.OK)
              .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      if (!hasSteppedDown) {
        throw new IOException("it is not the leader");
      }
      return "the leader has become a follower";
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("it did not answer the request to step down", e);
    } finally {
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
