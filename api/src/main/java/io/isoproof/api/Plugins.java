package io.isoproof.api;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Loads the built-in plugins and those in users' jars. */
public final class Plugins {
  private static final Map<List<Path>, ClassLoader> LOADERS = new ConcurrentHashMap<>();

  private Plugins() {}

  /**
   * Returns every plugin on the class path or in {@code jars}, by name. Makes the jars visible to
   * the context class loader of this thread and of those that it starts, where drivers look for
   * services.
   *
   * @throws IllegalArgumentException if a jar is unreadable, or a plugin in it cannot be loaded
   */
  public static SortedMap<String, DatabasePlugin> loadPlugins(List<Path> jars) {
    SortedMap<String, DatabasePlugin> plugins = new TreeMap<>();
    loadServices(DatabasePlugin.class, jars, plugin -> plugins.put(plugin.getName(), plugin));
    return plugins;
  }

  /**
   * Returns the kinds of fault that {@code jars} add to every plugin.
   *
   * @throws IllegalArgumentException as {@link #loadPlugins} does
   */
  public static List<NodeFaultType> loadFaultTypes(List<Path> jars) {
    List<NodeFaultType> types = new ArrayList<>();
    loadServices(NodeFaultType.class, jars, types::add);
    return types;
  }

  private static <T> void loadServices(Class<T> service, List<Path> jars, Consumer<T> consumer) {
    ClassLoader loader = Plugins.class.getClassLoader();
    if (!jars.isEmpty()) {
      loader = LOADERS.computeIfAbsent(List.copyOf(jars), PluginClassLoader::new);
      Thread.currentThread().setContextClassLoader(loader);
    }
    try {
      ServiceLoader.load(service, loader).forEach(consumer);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "cannot load a plugin from %s: %s%s"
              .formatted(jars, e, e.getCause() == null ? "" : ", caused by " + e.getCause()),
          e);
    }
  }

  /**
   * Returns the plugin called {@code name}.
   *
   * @throws IllegalArgumentException if there is none, or if a jar is unusable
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
}
