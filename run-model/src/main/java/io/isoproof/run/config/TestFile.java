package io.isoproof.run.config;

/** A parsed and validated test file, with defaults applied. */
public record TestFile(TestConfiguration configuration, LocalSettings localSettings) {}
