package io.isoproof.cli;

import java.lang.reflect.Proxy;

/** Distinguishes SIGHUP from SIGINT and SIGTERM, which a shutdown hook cannot do. */
final class HangupSignal {
  private HangupSignal() {}

  /** Runs {@code action} on SIGHUP, instead of the JVM's shutdown. */
  static void setHandler(Runnable action) {
    // Reflection avoids javac's warning about sun.misc, which cannot be suppressed.
    try {
      Class<?> signalType = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      Object handler =
          Proxy.newProxyInstance(
              HangupSignal.class.getClassLoader(),
              new Class<?>[] {handlerType},
              (_, _, _) -> {
                action.run();
                return null;
              });
      signalType
          .getMethod("handle", signalType, handlerType)
          .invoke(null, signalType.getConstructor(String.class).newInstance("HUP"), handler);
    } catch (ReflectiveOperationException e) {
      System.err.println("isoproof: warning: cannot handle SIGHUP: " + e);
    }
  }
}
