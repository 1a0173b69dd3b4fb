package io.isoproof.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OptionRequirementTest {
  @ParameterizedTest
  @CsvSource({
    "UNIFORM, tls, tls, true",
    "UNIFORM, tls, ' tls ', true",
    "UNIFORM, '', '', true",
    "UNIFORM, tls, '', false",
    "UNIFORM, tls, plain, false",
    "UNIFORM, '', tls, false",
    "CLIENT, /a/client, /b/client, true",
    "CLIENT, /a/client, '', false",
    "LAUNCHER, --fast, --fast, true",
    "LAUNCHER, /a/server, /b/server, true",
    "LAUNCHER, --fast, '', false"
  })
  void agentValueIsComparedAsTheKindRequires(
      OptionRequirement.Kind kind, String testValue, String agentValue, boolean isAccepted) {
    var requirement = new OptionRequirement("name", kind, computeDigests(testValue).get("name"));

    assertThat(requirement.findViolation(computeDigests(agentValue), "agent").isEmpty())
        .isEqualTo(isAccepted);
  }

  private static Map<String, String> computeDigests(String value) {
    return OptionDigests.computeFleetDigests(Map.of("name", value));
  }
}
