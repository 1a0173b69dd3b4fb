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
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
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
  private volatile Duration requestInterval = Duration.ZERO;
  private Database database;
  private Node node;

  @BeforeEach
  void openDatabase() throws InterruptedException {
    node = startNode(0, () -> leaderTerm);
    database = new ReferenceDatabase(new Cluster("test", List.of(node), Map.of()));
  }

  private Node startNode(int index, LongSupplier reportedTerm) throws InterruptedException {
    Channel listener =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                Frames.createInitializer(
                    Frames.MAX_REQUEST_LENGTH, () -> new ScriptedHandler(reportedTerm)))
            .bind("127.0.0.1", 0)
            .sync()
            .channel();
    return new Node(
        index,
        "n" + (index + 1),
        "127.0.0.1",
        ((InetSocketAddress) listener.localAddress()).getPort());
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
  void pacedClientSendsNothingWhileARequestIsUnanswered() throws Exception {
    requestInterval = Duration.ofMillis(1);
    script.add(Response.SILENCE);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<String> unanswered = executor.submit(() -> runAppends(1, Duration.ofSeconds(30)));
      while (!script.isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(runAppends(1, Duration.ofMillis(300))).isEqualTo("NO_LEADER FAILED");
      unanswered.cancel(true);
    }
    assertThat(receivedOperations).hasSize(1);
  }

  @Test
  void requestIntervalAboveTheTimeoutFailsNoTransaction() throws Exception {
    requestInterval = Duration.ofHours(1);
    Collections.addAll(script, Response.COMMIT, Response.COMMIT);
    database.setUp();
    assertThat(runAppends(1, Duration.ofSeconds(5))).isEqualTo("committed");
  }

  @Test
  void pacedClientProbesOneNodeAndThenTheLeaderThatItNames() throws Exception {
    requestInterval = Duration.ofSeconds(10);
    List<Node> nodes = new ArrayList<>(List.of(node));
    while (nodes.size() < 9) {
      nodes.add(startNode(nodes.size(), () -> Frames.NO_TERM));
    }
    database.close();
    database = new ReferenceDatabase(new Cluster("test", nodes, Map.of()));
    assertThat(database.isReady(nodes.getLast())).isTrue();
    probeCount.set(0);
    script.add(Response.COMMIT);

    assertThat(runAppends(1, Duration.ofSeconds(30))).isEqualTo("committed");
    assertThat(probeCount).hasValueBetween(1, 2);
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
    private final LongSupplier reportedTerm;

    ScriptedHandler(LongSupplier reportedTerm) {
      this.reportedTerm = reportedTerm;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf request)
        throws InterruptedException {
      if (request.getByte(Long.BYTES) == Frames.AUTHENTICATE) {
        return;
      }
      ByteBuf reply = Unpooled.buffer().writeLong(request.readLong());
      context.write(
          reply.copy().writeByte(Frames.PACING_NOTICE).writeLong(requestInterval.toNanos()));
      if (request.readByte() == Frames.STATUS) {
        probeCount.incrementAndGet();
        context.writeAndFlush(
            reply
                .writeByte(Frames.OK)
                .writeLong(reportedTerm.getAsLong())
                .writeBoolean(true)
                .writeBytes(node.name().getBytes(StandardCharsets.UTF_8)));
        return;
      }
      receivedOperations.addAll(TransactionCodec.readStep(request).operations());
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
