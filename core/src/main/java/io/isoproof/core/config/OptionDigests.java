package io.isoproof.core.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * Shows whether an option has changed, without storing it. A command may contain a password, so a
 * digest is salted, slow to compute and short: one wrong guess in 16 million matches it.
 */
public final class OptionDigests {
  private static final int ITERATION_COUNT = 10_000;
  private static final int DIGEST_BITS = 24;

  private OptionDigests() {}

  /** Returns the digest of each value, by the option's name. */
  public static Map<String, String> computeDigests(Map<String, String> options, String salt) {
    Map<String, String> digests = new TreeMap<>();
    options.forEach((name, value) -> digests.put(name, computeDigest(value, name + salt)));
    return digests;
  }

  /** Returns the digest of each value that is not blank, for comparison between machines. */
  public static Map<String, String> computeFleetDigests(Map<String, String> options) {
    Map<String, String> values = new TreeMap<>(options);
    values.replaceAll((_, value) -> value.strip());
    values.values().removeIf(String::isEmpty);
    return computeDigests(values, "fleet");
  }

  public static String computeDigest(String value, String salt) {
    PBEKeySpec input =
        new PBEKeySpec(value.toCharArray(), salt.getBytes(UTF_8), ITERATION_COUNT, DIGEST_BITS);
    try {
      SecretKeyFactory factory = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256");
      return HexFormat.of().formatHex(factory.generateSecret(input).getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java runtime has PBKDF2WithHmacSHA256", e);
    }
  }
}
