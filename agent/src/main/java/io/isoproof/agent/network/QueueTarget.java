package io.isoproof.agent.network;

import static io.isoproof.agent.network.NetlinkWriter.NLM_F_ACK;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The iptables target NFQUEUE, as an nftables rule. More kernels have it than the statement {@code
 * queue}, and {@code nft} cannot write it.
 */
final class QueueTarget {
  private static final String NAME = "NFQUEUE";
  private static final int REVISION = 3;

  /** Packets pass while no process holds the queue. */
  private static final short NFQ_FLAG_BYPASS = 1;

  private static final int NFPROTO_INET = 1;
  private static final int NFPROTO_IPV4 = 2;
  private static final int NFNL_MSG_BATCH_BEGIN = 16;
  private static final int NFNL_MSG_BATCH_END = 17;
  private static final int NFNL_SUBSYS_NFTABLES = 10;
  private static final int NFT_MSG_NEWRULE = NFNL_SUBSYS_NFTABLES << 8 | 6;
  private static final int NFNL_MSG_COMPAT_GET = 11 << 8;
  private static final int NLM_F_CREATE = 0x400;

  private static final int NFTA_RULE_TABLE = 1;
  private static final int NFTA_RULE_CHAIN = 2;
  private static final int NFTA_RULE_EXPRESSIONS = 4;
  private static final int NFTA_LIST_ELEM = 1;
  private static final int NFTA_EXPR_NAME = 1;
  private static final int NFTA_EXPR_DATA = 2;
  private static final int NFTA_TARGET_NAME = 1;
  private static final int NFTA_TARGET_REV = 2;
  private static final int NFTA_TARGET_INFO = 3;
  private static final int NFTA_COMPAT_NAME = 1;
  private static final int NFTA_COMPAT_REV = 2;
  private static final int NFTA_COMPAT_TYPE = 3;
  private static final int COMPAT_TYPE_TARGET = 1;

  private QueueTarget() {}

  /** Fails unless the kernel has the target. It changes no rule. */
  static void requireTarget(NetlinkSocket socket) throws IOException {
    socket.sendRequest(
        "find the target " + NAME,
        new NetlinkWriter()
            .addMessage(NFNL_MSG_COMPAT_GET, NLM_F_ACK, NFPROTO_IPV4, 0)
            .addString(NFTA_COMPAT_NAME, NAME)
            .addIntegers(NFTA_COMPAT_REV, REVISION)
            .addIntegers(NFTA_COMPAT_TYPE, COMPAT_TYPE_TARGET));
  }

  /** Adds a rule that queues every packet to {@code chain}, in a table of the family inet. */
  static void addRule(String table, String chain, int queueNumber) throws IOException {
    NetlinkWriter writer = new NetlinkWriter();
    writer
        .addMessage(NFNL_MSG_BATCH_BEGIN, 0, 0, NFNL_SUBSYS_NFTABLES)
        .addMessage(NFT_MSG_NEWRULE, NLM_F_ACK | NLM_F_CREATE, NFPROTO_INET, 0)
        .addString(NFTA_RULE_TABLE, table)
        .addString(NFTA_RULE_CHAIN, chain)
        .addNested(
            NFTA_RULE_EXPRESSIONS,
            () -> writer.addNested(NFTA_LIST_ELEM, () -> addExpression(writer, queueNumber)))
        .addMessage(NFNL_MSG_BATCH_END, 0, 0, NFNL_SUBSYS_NFTABLES);
    try (var socket = new NetlinkSocket()) {
      socket.sendRequest("add the rule of queue " + queueNumber, writer);
    }
  }

  private static void addExpression(NetlinkWriter writer, int queueNumber) {
    // struct xt_NFQ_info_v3: the first queue, the number of queues, and the flags.
    ByteBuffer options = ByteBuffer.allocate(8).order(ByteOrder.nativeOrder());
    options.putShort((short) queueNumber).putShort((short) 1).putShort(NFQ_FLAG_BYPASS);
    writer
        .addString(NFTA_EXPR_NAME, "target")
        .addNested(
            NFTA_EXPR_DATA,
            () ->
                writer
                    .addString(NFTA_TARGET_NAME, NAME)
                    .addIntegers(NFTA_TARGET_REV, REVISION)
                    .addBytes(NFTA_TARGET_INFO, options.array()));
  }
}
