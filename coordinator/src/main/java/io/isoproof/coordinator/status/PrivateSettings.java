package io.isoproof.coordinator.status;

import io.isoproof.core.config.OptionDigests;
import io.isoproof.core.config.OptionRequirement;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a standby needs in order to connect to the database as the active coordinator does.
 *
 * @param secretDigests the digests of the secret options
 * @param runSecret the run's generated secret, which the standby adopts, or null if it has none
 */
public record PrivateSettings(
    List<OptionRequirement> optionRequirements,
    Map<String, String> secretDigests,
    @Nullable String runSecret) {
  public static PrivateSettings readSettings(LocalSettings settings, @Nullable String runSecret) {
    Map<String, String> secrets = new HashMap<>();
    settings.secrets().forEach((name, source) -> secrets.put(name, source.readSecret()));
    return new PrivateSettings(
        settings.listOptionRequirements(), OptionDigests.computeFleetDigests(secrets), runSecret);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "PrivateSettings[" + optionRequirements + "]";
  }

  /**
   * Compares the active coordinator's settings, which are these, with a standby's.
   *
   * @throws ConfigurationException if the standby would connect differently after a takeover
   */
  public void requireAgreement(PrivateSettings standby) {
    Map<String, String> standbyDigests = new HashMap<>();
    standby.optionRequirements.forEach(
        option -> standbyDigests.compute(option.name(), (_, _) -> option.digest()));
    Optional<String> violation =
        OptionRequirement.findClientViolation(
                optionRequirements, standbyDigests, "this standby's test file")
            .or(() -> findOtherSecret(standby));
    if (violation.isPresent()) {
      throw new ConfigurationException(violation.get());
    }
  }

  private Optional<String> findOtherSecret(PrivateSettings standby) {
    return Stream.concat(secretDigests.keySet().stream(), standby.secretDigests.keySet().stream())
        .filter(
            name -> !secretDigests.getOrDefault(name, "").equals(standby.secretDigests.get(name)))
        .findFirst()
        .map(
            name ->
                "the secret database.options.%s differs between the coordinator and this standby. Give both the same value."
                    .formatted(name));
  }
}
