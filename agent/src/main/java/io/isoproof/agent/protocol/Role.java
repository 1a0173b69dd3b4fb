package io.isoproof.agent.protocol;

/** The kinds of process on an agent's machine. */
public enum Role {
  AGENT,
  NODE,
  RECORDER,
  WORKER,
  CHECKER
}
