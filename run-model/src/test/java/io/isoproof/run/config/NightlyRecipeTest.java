package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Checks the GitHub Actions workflow of docs/deployment.md, whose steps run under bash -e. */
class NightlyRecipeTest {
  @Test
  void fetchDoesNotDependOnTheExitCodeOfHeal() throws IOException {
    String page =
        Files.readString(Path.of(System.getProperty("isoproof.home"), "docs/deployment.md"));
    int startIndex = page.indexOf("name: isolation");
    JsonNode workflow =
        new YAMLMapper().readTree(page.substring(startIndex, page.indexOf("```", startIndex)));

    assertThat(workflow.at("/jobs/test/steps"))
        .anySatisfy(
            step -> {
              assertThat(step.path("run").asText()).matches("\\S+/isoproof fetch run");
              assertThat(step.path("if").asText()).isEqualTo("failure() || cancelled()");
            });
  }
}
