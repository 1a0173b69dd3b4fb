package io.isoproof.databases.reference.replication;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.reference.peer.SocketRpcType;
import io.isoproof.databases.reference.protocol.Port;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis configuration of a node. journal/reference-replication.md explains the values. */
final class RaftSettings {
  private RaftSettings() {}

  static RaftPeerId getPeerId(Node node) {
    return RaftPeerId.valueOf(node.name());
  }

  static RaftGroup createGroup(Cluster cluster) {
    UUID groupId = UUID.nameUUIDFromBytes(cluster.runId().getBytes(StandardCharsets.UTF_8));
    return RaftGroup.valueOf(
        RaftGroupId.valueOf(groupId),
        cluster.nodes().stream().map(RaftSettings::createPeer).toList());
  }

  static RaftPeer createPeer(Node node) {
    return RaftPeer.newBuilder()
        .setId(getPeerId(node))
        .setAddress(Port.RAFT.formatAddress(node))
        .build();
  }

  static RaftProperties createProperties(Node node, Path directory, int retainedEntryCount) {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    configureTransport(properties, Port.RAFT.formatAddress(node));
    configureElections(properties);
    configureLog(properties);
    configureRetention(properties, retainedEntryCount);
    return properties;
  }

  private static void configureTransport(RaftProperties properties, String address) {
    SocketRpcType.configureServer(properties, address);
    RaftServerConfigKeys.Log.Appender.setBufferElementLimit(properties, 1024);
  }

  private static void configureElections(RaftProperties properties) {
    RaftServerConfigKeys.Rpc.setTimeoutMin(
        properties, TimeDuration.valueOf(400, TimeUnit.MILLISECONDS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(
        properties, TimeDuration.valueOf(700, TimeUnit.MILLISECONDS));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, TimeDuration.ONE_SECOND);
    // By default, Ratis shuts down after a process pause of one minute.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
  }

  private static void configureLog(RaftProperties properties) {
    // Entries that only record the commit index would double the number of fsync calls.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // A power loss can tear the last entry, which was then never acknowledged.
    RaftServerConfigKeys.Log.setCorruptionPolicy(
        properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    RaftServerConfigKeys.RetryCache.setExpiryTime(
        properties, TimeDuration.valueOf(5, TimeUnit.SECONDS));
  }

  /** Ratis purges whole segments, so a short log needs small segments. */
  private static void configureRetention(RaftProperties properties, int retainedEntryCount) {

    SizeInBytes segmentSize = SizeInBytes.valueOf(Math.min(8 << 20, 64L * retainedEntryCount));
    // The leader only notifies a lagging node, which then fetches the changed documents.
    RaftServerConfigKeys.Log.Appender.setInstallSnapshotEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    // The state machine decides when a checkpoint is due.
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 1);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, segmentSize);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, retainedEntryCount);
  }
}
