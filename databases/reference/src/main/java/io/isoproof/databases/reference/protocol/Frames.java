package io.isoproof.databases.reference.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.Supplier;

/**
 * Length-prefixed frames. A request is a 64-bit request ID, a type byte and a body. Its reply is
 * the same ID, a result byte and, for {@link #OK}, a body.
 */
public final class Frames {
  /** Request type, and each connection's first. The body is the {@link AccessToken}. No reply. */
  public static final byte AUTHENTICATE = 0;

  /**
   * Request type. The body is the run ID. The reply is the 64-bit term in which the node leads, or
   * {@link #NO_TERM}, then a byte that is 1 if it has caught up, then the name of the leader if the
   * node knows one.
   */
  public static final byte STATUS = 1;

  /**
   * Request type. The body is a sequence of transactions, and the reply has one result for each.
   */
  public static final byte EXECUTE = 2;

  /** Request type without a body. The reply follows the end of the node's leadership. */
  public static final byte STEP_DOWN = 5;

  /** Request type. The body is a node's 32-bit index. The result is OK once it is a member. */
  public static final byte ADD_MEMBER = 16;

  /** Request type without a body. The reply is the 64-bit number that a removal must quote. */
  public static final byte MEMBERSHIP_VERSION = 17;

  /**
   * Request type. The body is a node's 32-bit index and the {@link #MEMBERSHIP_VERSION}. The result
   * is OK once the node is no member. A leader that is to be removed steps down instead.
   */
  public static final byte REMOVE_MEMBER = 18;

  public static final byte OK = 0;

  /** Result: the node executed none of the transactions. */
  public static final byte NOT_LEADER = 1;

  /** Result: the node lost its leadership while it replicated the transactions. */
  public static final byte COMMIT_UNKNOWN = 2;

  /**
   * Precedes the reply to {@link #EXECUTE}. The body has the index and the result of each
   * transaction that need not wait for replication. The reply omits those results.
   */
  public static final byte EARLY_RESULTS = 3;

  /**
   * Not a result, but a notice that precedes it. The body is the 64-bit number of nanoseconds that
   * the client should leave between its requests from now on. It is 0 before the first notice.
   */
  public static final byte PACING_NOTICE = 4;

  public static final long NO_TERM = -1;
  public static final int MAX_REQUEST_LENGTH = 1 << 20;
  public static final int MAX_REPLY_LENGTH = 256 << 20;

  private Frames() {}

  /** Allocates a frame and writes its header. {@code code} is the request type or the result. */
  public static ByteBuf createFrame(Channel channel, long requestId, byte code) {
    return channel.alloc().buffer().writeLong(requestId).writeByte(code);
  }

  /** Starts one event loop on a daemon thread. */
  public static EventLoopGroup createEventLoop(String threadName) {
    return new MultiThreadIoEventLoopGroup(
        1, new DefaultThreadFactory(threadName, true), NioIoHandler.newFactory());
  }

  /** Returns an initializer that passes frames of up to {@code maxLength} bytes to a handler. */
  public static ChannelHandler createInitializer(
      int maxLength, Supplier<ChannelHandler> handlerFactory) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .pipeline()
            .addLast(
                new FlushConsolidationHandler(
                    FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
                new LengthFieldBasedFrameDecoder(maxLength, 0, Integer.BYTES, 0, Integer.BYTES),
                new LengthFieldPrepender(Integer.BYTES),
                handlerFactory.get());
      }
    };
  }
}
