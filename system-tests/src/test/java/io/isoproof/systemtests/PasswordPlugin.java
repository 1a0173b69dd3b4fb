package io.isoproof.systemtests;

import io.isoproof.api.Database;
import io.isoproof.api.PluginOption;
import io.isoproof.benchmarks.forwarding.ForwardingPlugin;

/** The reference store, which opens only with the secret option {@code password}. */
public final class PasswordPlugin extends ForwardingPlugin {
  static final String NAME = "protected";
  static final String PASSWORD = "password-of-the-protected-store";

  public PasswordPlugin() {
    super(NAME, PluginOption.ofSecret("password", "The store's password"));
  }

  @Override
  protected Database wrapDatabase(Database reference, String password) {
    if (!password.equals(PASSWORD)) {
      throw new IllegalArgumentException("the password is wrong");
    }
    return reference;
  }
}
