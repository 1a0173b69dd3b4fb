package io.isoproof.report.html;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Renders the precompiled templates, and gives them the files that they embed. */
public final class Templates {
  private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/";
  private static final TemplateEngine ENGINE = TemplateEngine.createPrecompiled(ContentType.Html);

  private Templates() {}

  static String renderTemplate(String name, Object model) {
    StringOutput output = new StringOutput();
    ENGINE.render(name, model, output);
    return output.toString();
  }

  public static String readResource(String name) {
    try (InputStream input = requireNonNull(Templates.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Reads a file of the uPlot charting library. */
  public static String readUplotResource(String name) {
    return readResource(UPLOT_DIRECTORY + name);
  }
}
