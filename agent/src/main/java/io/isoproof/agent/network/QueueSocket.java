package io.isoproof.agent.network;

import static io.isoproof.agent.network.NetlinkWriter.NLM_F_ACK;

import io.isoproof.agent.os.CLibrary;
import io.isoproof.agent.os.CLibrary.ErrnoException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One queue of nfnetlink_queue. The kernel keeps each packet until it has a verdict, and deletes
 * the queue with its packets when the socket closes. One thread uses it at a time.
 */
final class QueueSocket implements Closeable {
  /**
   * A queued packet.
   *
   * @param id increases by one with each packet, also with those that the kernel drops because the
   *     socket is full
   * @param addresses its source and destination address
   */
  record Packet(int id, ByteBuffer addresses, int byteCount) {}

  private static final int NFQNL_MSG_PACKET = 3 << 8;
  private static final int NFQNL_MSG_VERDICT = NFQNL_MSG_PACKET + 1;
  private static final int NFQNL_MSG_CONFIG = NFQNL_MSG_PACKET + 2;
  private static final int NFQA_PACKET_HDR = 1;
  private static final int NFQA_VERDICT_HDR = 2;
  private static final int NFQA_PAYLOAD = 10;
  private static final int NFQA_CAP_LEN = 13;
  private static final int NFQA_CFG_CMD = 1;
  private static final int NFQA_CFG_PARAMS = 2;
  private static final int NFQA_CFG_QUEUE_MAXLEN = 3;
  private static final int NFQA_CFG_MASK = 4;
  private static final int NFQA_CFG_FLAGS = 5;
  private static final int NFQA_CFG_F_GSO = 4;
  private static final byte NFQNL_CFG_CMD_BIND = 1;
  private static final byte NFQNL_CFG_CMD_PF_BIND = 3;
  private static final byte NFQNL_COPY_PACKET = 2;
  private static final int NF_DROP = 0;
  private static final int NF_ACCEPT = 1;

  /** An IPv6 header, which ends with the addresses. */
  private static final byte COPIED_BYTES = 40;

  private static final int MAX_PACKET_COUNT = 131_072;
  private static final int RECEIVE_BUFFER_BYTES = 32 << 20;
  private static final int MAX_VERDICT_BYTES = 8_192;
  private static final int MAX_BIND_ATTEMPTS = 20;

  private final NetlinkSocket socket = new NetlinkSocket();
  private final NetlinkWriter verdicts = new NetlinkWriter();
  private final int number;

  QueueSocket() throws IOException {
    try {
      socket.setReceiveBuffer(RECEIVE_BUFFER_BYTES);
      number = bindFreeQueue();
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** Fails unless this process can use queues. The command is obsolete, and changes nothing. */
  static void requireQueues(NetlinkSocket socket) throws IOException {
    socket.sendRequest("use nfnetlink_queue", createCommand(NFQNL_CFG_CMD_PF_BIND, 0));
  }

  private static NetlinkWriter createCommand(byte command, int queueNumber) {
    return new NetlinkWriter()
        .addMessage(NFQNL_MSG_CONFIG, NLM_F_ACK, 0, queueNumber)
        .addBytes(NFQA_CFG_CMD, new byte[] {command, 0, 0, 0});
  }

  /**
   * Other programs use low numbers. A random one is unlikely to be that of a dead agent's rule on
   * the same machine.
   */
  private int bindFreeQueue() throws IOException {
    for (int attempt = 1; ; attempt++) {
      int candidate = ThreadLocalRandom.current().nextInt(1 << 15, 1 << 16);
      try {
        socket.sendRequest(
            "bind queue " + candidate,
            createCommand(NFQNL_CFG_CMD_BIND, candidate)
                .addBytes(NFQA_CFG_PARAMS, new byte[] {0, 0, 0, COPIED_BYTES, NFQNL_COPY_PACKET})
                .addIntegers(NFQA_CFG_QUEUE_MAXLEN, MAX_PACKET_COUNT)
                .addIntegers(NFQA_CFG_MASK, NFQA_CFG_F_GSO)
                .addIntegers(NFQA_CFG_FLAGS, NFQA_CFG_F_GSO));
        return candidate;
      } catch (ErrnoException e) {
        e.rethrowUnless(CLibrary.EPERM); // Another socket has the number.
        if (attempt == MAX_BIND_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  int getNumber() {
    return number;
  }

  /** Returns the next packets, or none after the timeout. */
  List<Packet> receivePackets(long timeoutNanos) throws IOException {
    List<Packet> packets = new ArrayList<>();
    for (ByteBuffer message : socket.receiveMessages(timeoutNanos)) {
      // An error answers the verdict on a packet that the kernel has dropped with a base chain.
      if (NetlinkSocket.getMessageType(message) == NFQNL_MSG_PACKET) {
        packets.add(parsePacket(message));
      }
    }
    return packets;
  }

  private static Packet parsePacket(ByteBuffer message) {
    ByteBuffer values = message.duplicate().order(ByteOrder.BIG_ENDIAN);
    int id = 0;
    int byteCount = 0;
    byte[] addresses = {};
    int offset = NetlinkWriter.HEADER_BYTES;
    while (offset < message.limit()) {
      int length = message.getShort(offset);
      int valueOffset = offset + 4;
      switch (message.getShort(offset + 2)) {
        case NFQA_PACKET_HDR -> id = values.getInt(valueOffset);
        case NFQA_CAP_LEN -> byteCount = values.getInt(valueOffset);
        case NFQA_PAYLOAD -> {
          boolean isIpv4 = values.get(valueOffset) >> 4 == 4;
          addresses = new byte[isIpv4 ? 8 : 32];
          values.get(valueOffset + (isIpv4 ? 12 : 8), addresses);
          byteCount = Math.max(byteCount, length - 4);
        }
        default -> {}
      }
      offset += (length + 3) & ~3;
    }
    return new Packet(id, ByteBuffer.wrap(addresses), byteCount);
  }

  /** Adds a verdict, which is sent by {@link #flushVerdicts} at the latest. */
  void addVerdict(int packetId, boolean accept) throws IOException {
    verdicts
        .addMessage(NFQNL_MSG_VERDICT, 0, 0, number)
        .addIntegers(NFQA_VERDICT_HDR, accept ? NF_ACCEPT : NF_DROP, packetId);
    if (verdicts.getByteCount() >= MAX_VERDICT_BYTES) {
      flushVerdicts();
    }
  }

  void flushVerdicts() throws IOException {
    if (verdicts.getByteCount() > 0) {
      socket.sendMessages(verdicts);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
