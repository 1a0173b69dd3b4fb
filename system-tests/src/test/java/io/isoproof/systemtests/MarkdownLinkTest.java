package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkdownLinkTest {
  @Test
  void everyRelativeLinkAndAnchorResolves() throws IOException {
    Path home = IsoproofProcess.HOME;
    List<Path> files =
        new ArrayList<>(List.of(home.resolve("README.md"), home.resolve("CHANGELOG.md")));
    for (String directory : List.of("docs", "journal")) {
      try (Stream<Path> paths = Files.walk(home.resolve(directory))) {
        paths.filter(path -> path.toString().endsWith(".md")).forEach(files::add);
      }
    }

    assertThat(listBrokenLinks(files)).isEmpty();
  }

  @Test
  void reportsMissingFilesAndAnchors(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a.md"),
            """
            # The `results.json` file

            [1](#the-resultsjson-file) [2](a.md#missing) ![3](b.png) [4](https://example.com/#x)
            `[5](code.md)`
            """);

    assertThat(listBrokenLinks(List.of(file)))
        .containsExactly(file + ": a.md#missing", file + ": b.png");
  }

  private static List<String> listBrokenLinks(List<Path> files) throws IOException {
    Map<Path, Page> pagesByFile = new HashMap<>();
    for (Path file : files) {
      Page page = new Page();
      Parser.builder().build().parse(Files.readString(file)).accept(page);
      pagesByFile.put(file.normalize(), page);
    }
    List<String> brokenLinks = new ArrayList<>();
    pagesByFile.forEach(
        (file, page) -> {
          for (URI link : page.links) {
            if (!link.isAbsolute() && !isResolvable(file, link, pagesByFile)) {
              brokenLinks.add(file + ": " + link);
            }
          }
        });
    return brokenLinks;
  }

  private static boolean isResolvable(Path file, URI link, Map<Path, Page> pagesByFile) {
    Path target = link.getPath().isEmpty() ? file : file.resolveSibling(link.getPath()).normalize();
    if (link.getFragment() == null) {
      return Files.exists(target);
    }
    Page page = pagesByFile.get(target);
    return page != null && page.anchors.contains(link.getFragment());
  }

  /** Collects the links and the heading anchors of one file. */
  private static final class Page extends AbstractVisitor {
    private final IdGenerator idGenerator = IdGenerator.builder().build();
    private final List<URI> links = new ArrayList<>();
    private final Set<String> anchors = new HashSet<>();

    @Override
    public void visit(Heading heading) {
      anchors.add(
          idGenerator.generateId(TextContentRenderer.builder().build().render(heading).strip()));
      visitChildren(heading);
    }

    @Override
    public void visit(Link link) {
      links.add(URI.create(link.getDestination()));
      visitChildren(link);
    }

    @Override
    public void visit(Image image) {
      links.add(URI.create(image.getDestination()));
    }
  }
}
