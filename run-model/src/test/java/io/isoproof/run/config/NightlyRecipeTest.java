package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Checks the GitHub Actions workflow of docs/campaigns.md, whose steps run under bash -e. */
class NightlyRecipeTest {
  @Test
  void campaignKeepsItsDirectoryAndDecidesTheJob() throws IOException {
    String page =
        Files.readString(Path.of(System.getProperty("isoproof.home"), "docs/campaigns.md"));
    int startIndex = page.indexOf("name: isolation");
    JsonNode workflow =
        new YAMLMapper().readTree(page.substring(startIndex, page.indexOf("```", startIndex)));

    // A checkout cleans the workspace.
    assertThat(workflow.at("/env/NIGHTS").asText()).startsWith("/");
    JsonNode campaign = workflow.at("/jobs/test/steps/1");
    assertThat(campaign.fieldNames()).toIterable().containsExactly("run");
    assertThat(campaign.path("run").asText())
        .matches("\\S+/isoproof campaign [^;|&]* --directory \"\\$NIGHTS\"")
        .contains("--label \"$GITHUB_RUN_ID\"");
    JsonNode comparison = workflow.at("/jobs/test/steps/2");
    assertThat(comparison.path("run").asText()).endsWith("/isoproof compare \"$NIGHTS\"");
    assertThat(comparison.path("if").asText()).isEqualTo("always()");
    assertThat(comparison.path("continue-on-error").asBoolean()).isTrue();
  }
}
