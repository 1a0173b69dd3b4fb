package io.isoproof.api;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * Prefers the classes and resources of users' jars to Isoproof's, so that a driver can bring its
 * own version of a library such as Netty or Jackson. Thread-safe.
 */
final class PluginClassLoader extends URLClassLoader {
  /** The packages whose types a plugin exchanges with the harness, the JDK or the log. */
  private static final List<String> SHARED_PREFIXES =
      List.of("io.isoproof.api.", "java.", "javax.", "org.slf4j.");

  static {
    registerAsParallelCapable();
  }

  PluginClassLoader(List<Path> jars) {
    super(
        jars.stream().map(PluginClassLoader::toUrl).toArray(URL[]::new),
        PluginClassLoader.class.getClassLoader());
  }

  /** Opens {@code jar} once, because a class loader silently skips an unreadable file. */
  private static URL toUrl(Path jar) {
    try {
      if (!Files.isDirectory(jar)) {
        new JarFile(jar.toFile()).close();
      }
      return jar.toUri().toURL();
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read the plugin jar " + jar + ": " + e, e);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (SHARED_PREFIXES.stream().anyMatch(name::startsWith)
        || findResource(name.replace('.', '/') + ".class") == null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL resource = findResource(name);
    return resource == null ? super.getResource(name) : resource;
  }
}
