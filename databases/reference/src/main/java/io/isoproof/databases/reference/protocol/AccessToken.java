package io.isoproof.databases.reference.protocol;

import io.isoproof.api.Cluster;
import io.isoproof.api.PluginOption;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/** The run's secret, which each connection to any of a node's ports sends first. Immutable. */
public final class AccessToken {
  /** The variable in which a node gets the secret, because its arguments are public. */
  public static final String VARIABLE = "ISOPROOF_RUN_SECRET";

  private final byte[] bytes;

  /** Without the secret in its options, {@code cluster} gets a token that no node accepts. */
  public AccessToken(Cluster cluster) {
    bytes =
        cluster
            .options()
            .getOrDefault(PluginOption.RUN_SECRET, "")
            .getBytes(StandardCharsets.UTF_8);
  }

  public byte[] getBytes() {
    return bytes.clone();
  }

  public int getLength() {
    return bytes.length;
  }

  /** Compares in constant time. */
  public boolean matches(byte[] receivedBytes) {
    return bytes.length > 0 && MessageDigest.isEqual(bytes, receivedBytes);
  }
}
