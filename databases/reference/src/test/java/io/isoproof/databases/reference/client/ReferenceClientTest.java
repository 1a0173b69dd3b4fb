package io.isoproof.databases.reference.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.protocol.TransactionCodec;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the driver against a node whose replies the test scripts. */
@Timeout(60)
@SuppressWarnings("FutureReturnValueIgnored")
class ReferenceClientTest {
  enum Response {
    COMMIT,
    CONFLICT,
    NOT_LEADER,
    COMMIT_UNKNOWN,
    DISCONNECT,
    STALL_THEN_COMMIT,
    SILENCE
  }

  private final EventLoopGroup eventLoop = Frames.createEventLoop("scripted-node");
  private final Queue<Response> script = new ConcurrentLinkedQueue<>();
  private final Queue<MicroOperation> receivedOperations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger probeCount = new AtomicInteger();
  private volatile long leaderTerm = 1;
  private Database database;
  private Node node;

  @BeforeEach
  void startNode() throws InterruptedException {
    Channel listener =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .childHandler(Frames.createInitializer(Frames.MAX_REQUEST_LENGTH, ScriptedHandler::new))
            .bind("127.0.0.1", 0)
            .sync()
            .channel();
    node = new Node(0, "n1", "127.0.0.1", ((InetSocketAddress) listener.localAddress()).getPort());
    database = new ReferenceDatabase(new Cluster("test", List.of(node), Map.of()));
  }

  @AfterEach
  void stopNode() {
    database.close();
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @ParameterizedTest
  @CsvSource({
    "CONFLICT, 30, WRITE_CONFLICT FAILED",
    "COMMIT_UNKNOWN, 30, LEADERSHIP_LOST INDETERMINATE",
    "DISCONNECT, 30, CONNECTION_LOST INDETERMINATE",
    "SILENCE, 1, TIMEOUT INDETERMINATE"
  })
  void classifiesAnErrorAndDoesNotRunTheTransactionAgain(
      Response response, int timeoutSeconds, String expected) throws Exception {
    Collections.addAll(script, Response.COMMIT, response, Response.COMMIT);
    database.setUp();
    assertThat(runAppends(1, Duration.ofSeconds(timeoutSeconds))).isEqualTo(expected);
    assertThat(script).containsExactly(Response.COMMIT);
  }

  @Test
  void resendsATransactionThatTheNodeDidNotExecute() throws Exception {
    Collections.addAll(script, Response.NOT_LEADER, Response.COMMIT);
    assertThat(runAppends(1, Duration.ofSeconds(30))).isEqualTo("committed");
    assertThat(script).isEmpty();
  }

  @Test
  void neitherProbesNorDisconnectsALeaderThatAnswersWithinTheTimeout() throws Exception {
    script.add(Response.STALL_THEN_COMMIT);
    assertThat(runAppends(1, Duration.ofSeconds(30))).isEqualTo("committed");
    assertThat(probeCount).hasValue(1);
  }

  @Test
  void neverSendsATransactionThatFailedWhileWaitingForALeader() throws Exception {
    leaderTerm = Frames.NO_TERM;
    assertThat(runAppends(1, Duration.ofMillis(100))).isEqualTo("NO_LEADER FAILED");
    script.add(Response.COMMIT);
    leaderTerm = 1;
    database.setUp();
    assertThat(receivedOperations).isEmpty();
  }

  @Test
  void rejectsATransactionOverTheSizeLimit() throws Exception {
    assertThat(runAppends(TransactionCodec.MAX_OPERATION_COUNT + 1, Duration.ofSeconds(30)))
        .isEqualTo("TOO_MANY_OPERATIONS FAILED");
  }

  private String runAppends(int appendCount, Duration timeout) throws Exception {
    Transaction transaction =
        new Transaction(Collections.nCopies(appendCount, new MicroOperation.Append(1, 1)), node);
    Client client = database.openClient(node, timeout);
    try (client) {
      client.executeTransaction(transaction);
      return "committed";
    } catch (StoreException e) {
      return client.describeError(e) + " " + client.classifyError(e, transaction);
    }
  }

  private final class ScriptedHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf request)
        throws InterruptedException {
      ByteBuf reply = Unpooled.buffer().writeLong(request.readLong());
      if (request.readByte() == Frames.STATUS) {
        probeCount.incrementAndGet();
        context.writeAndFlush(reply.writeByte(Frames.OK).writeLong(leaderTerm));
        return;
      }
      receivedOperations.addAll(TransactionCodec.readOperations(request));
      switch (script.remove()) {
        case COMMIT -> context.writeAndFlush(reply.writeByte(Frames.OK).writeBoolean(true));
        case CONFLICT -> context.writeAndFlush(reply.writeByte(Frames.OK).writeBoolean(false));
        case NOT_LEADER -> context.writeAndFlush(reply.writeByte(Frames.NOT_LEADER));
        case COMMIT_UNKNOWN -> context.writeAndFlush(reply.writeByte(Frames.COMMIT_UNKNOWN));
        case DISCONNECT -> context.close();
        case STALL_THEN_COMMIT -> {
          Thread.sleep(Duration.ofSeconds(3));
          context.writeAndFlush(reply.writeByte(Frames.OK).writeBoolean(true));
        }
        case SILENCE -> {}
      }
    }
  }
}
