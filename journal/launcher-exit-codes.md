# Telling a failed JVM from an invalid history

## Problem

A JVM that cannot start exits with 1, which is also the code of a proven anomaly. `JAVA_TOOL_OPTIONS=-XX:+UseG1GC` and `ulimit -v`
both made a correct database fail. With `-version` among its options a JVM exits with 0, and under `-XX:+ExitOnOutOfMemoryError` with 3.

## Options

| Option | Result |
|---|---|
| Try `java OPTIONS -version` before `exec` | Not built. It starts a second JVM for every command, and misses one that runs out of native memory later |
| The launcher waits for the JVM, which adds 100 to the codes 0 to 4 | Chosen. Any raw code from 0 to 4 becomes 255 |

The launcher must then forward signals, and the JVM must notice a launcher that SIGKILL ended, which it polls for. Bash starts
background jobs with SIGINT ignored, and database nodes would inherit that, so the launcher resets it. `agent` and `recorder`
report no outcome and run under service managers, so they still use `exec`.

A second collector in `JAVA_TOOL_OPTIONS` is no longer an error at all: `collector-reset.options` deselects every collector before
a role selects its own.
