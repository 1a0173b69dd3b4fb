package io.isoproof.databases.external;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.isoproof.api.PluginOption;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class OptionDocumentationTest {
  private static final Path DOCS = Path.of(System.getProperty("isoproof.home"), "docs");

  @Test
  void schemaAndPageListEachOption() throws Exception {
    List<String> names =
        new ExternalPlugin().getOptions().stream().map(PluginOption::name).toList();
    JsonNode schema = new ObjectMapper().readTree(DOCS.resolve("test-file.schema.json").toFile());

    assertThat(schema.at("/properties/database/then/properties/options/properties").fieldNames())
        .toIterable()
        .containsExactlyInAnyOrderElementsOf(names);
    assertThat(DOCS.resolve("plugins.md"))
        .content()
        .contains(names.stream().map(name -> "`" + name + "`").toList());
  }
}
