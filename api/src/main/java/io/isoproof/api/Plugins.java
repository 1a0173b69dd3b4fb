package io.isoproof.api;

import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceLoader;
import java.util.SortedMap;
import java.util.TreeMap;

/** Loads the built-in plugins and those in users' jars. */
public final class Plugins {
  private Plugins() {}

  /**
   * Returns every plugin on the class path or in {@code jars}, by name.
   *
   * @throws IllegalArgumentException if a jar does not exist
   */
  public static SortedMap<String, DatabasePlugin> loadPlugins(List<Path> jars) {
    ClassLoader loader =
        new URLClassLoader(
            jars.stream().map(Plugins::toUrl).toArray(URL[]::new), Plugins.class.getClassLoader());
    SortedMap<String, DatabasePlugin> plugins = new TreeMap<>();
    for (DatabasePlugin plugin : ServiceLoader.load(DatabasePlugin.class, loader)) {
      plugins.put(plugin.getName(), plugin);
    }
    return plugins;
  }

  /**
   * Returns the plugin called {@code name}.
   *
   * @throws IllegalArgumentException if there is none, or if a jar does not exist
   */
  public static DatabasePlugin loadPlugin(String name, List<Path> jars) {
    SortedMap<String, DatabasePlugin> plugins = loadPlugins(jars);
    DatabasePlugin plugin = plugins.get(name);
    if (plugin == null) {
      throw new IllegalArgumentException(
          "unknown database plugin '"
              + name
              + "'; available: "
              + String.join(", ", plugins.keySet()));
    }
    return plugin;
  }

  private static URL toUrl(Path jar) {
    if (!Files.exists(jar)) {
      throw new IllegalArgumentException("plugin jar " + jar + " does not exist");
    }
    try {
      return jar.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException("plugin jar " + jar + " has no URL", e);
    }
  }
}
