package io.isoproof.agent.protocol;

/** A file on an agent's machine, with its {@code path} relative to the run directory. */
public record RunFile(String path, long size) {}
