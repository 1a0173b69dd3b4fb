# Stopping a server under a wrapper (replaced)

This design and its tests were deleted in favour of [a declared main process](process-supervision.md). It is kept for what it shows: seven pairs of cases that look the same from outside.

**Problem.** Each fix to stops added a special case, and most caused a regression. Two came from one cause: the wrapper was signalled after a fraction of the timeout while its server still ran.

**Decision.** The server gets one signal and the whole timeout while its wrapper is suspended, and its own exit code is judged. The wrapper gets the signal afterwards.

| Wrapper | Server exits cleanly | Fails | Hangs or is slow | Ignores the signal, or handles it without exiting |
|---|---|---|---|---|
| `exec server` | passes | fails | fails | fails |
| No trap: `server; step`, a pipeline, a restart loop | passes | fails | fails | fails |
| A trap that forwards the signal, or an EXIT trap | passes (1) | fails | fails | fails |
| A trap, and a polling loop or `tail -f` | passes (2) | fails | fails | fails |
| A trap that sends SIGKILL | passes | fails | fails | fails (5) |
| A trap that sends another signal | passes | fails | fails (3) | passes |
| A trap that stops the server without a signal | passes | fails | fails | passes if it ignores the signal (4) |
| Relays the output, so it is not suspended | passes | fails (5) | fails | as for its trap |
| Starts a daemon | passes | fails (6) | fails | as for its trap |
| Never exits | passes (7) | fails | fails | fails |

## Cases that look the same from outside

The losers of 1 to 6 are expected failures in `CleanStopTest`.

1. `set -e; server & trap 'kill $!' EXIT; wait` exits with 1 on its own after a clean server exit. So does a wrapper whose step after the server fails. Both fail, because the first is easy to repair: `kill $! || true`.
2. A trap that runs after the server's exit returns 1 because its `kill` fails, or because a real step does. Both pass, because the harness caused the first. Other codes count.
3. A server that needs between one and two timeouts exits after the translated signal, as does one that began its shutdown only then. Both pass, because PostgreSQL under `trap 'pg_ctl stop' TERM` is of the second kind. The listening socket does not tell them apart: a server may keep it while it saves its data, or close it and then wait for its clients. Nor does CPU use: a shutdown may wait for a disk or a peer.
4. A server that handles the signal and exits only after its wrapper's trap has run looks like a slow one. Both fail, unless the trap sends another signal.
5. Before Linux 6.15, only a running wrapper learns the code of the server that it reaps. The wrapper's code stands in, or no correct database could pass under it.
6. Before Linux 6.15, a daemon's code is lost, like a service's. Its failure passes unless the wrapper reports it with another code than 1 or 127.
7. `trap 'kill $!' TERM; server & while :; do sleep 1; done` never exits, like a wrapper that hangs. Both pass if all other processes from before the stop have exited, because the database has stopped.

## Rejected

| Option | Reason |
|---|---|
| Signal the wrapper first | `trap 'kill -9 $!' EXIT` would crash the server, and a wrapper that exits first loses the code before Linux 6.15 |
| Signal the wrapper first, while the server is suspended | That would decide cases 1 to 3, but SIGKILL from a trap cannot be held back, and nothing shows in advance which trap sends it |
| Resume a late server unless the trap has sent it the stop signal again | That passes case 4, and also every slow server under `trap cleanup TERM`, which is the more ordinary wrapper |
| Attach to the server with `ptrace`, which gives its code on any kernel and keeps its zombie for the trap's `kill` | That would decide cases 2, 5 and 6, but a correct program that is built with AddressSanitizer exits with 1 under a tracer (measured), a traced server waits for a paused agent, and a server can have only one tracer |
| Read exit codes from the kernel's process connector | It exists only in the initial network namespace, and a local run has its own |
| Never signal the wrapper of a running server | It fails the servers of case 3 |
| Make the exit watcher a subreaper | A shell cannot call `prctl`, and the watcher must outlive the agent |
| Report `not-checked` for a wrapped server whose code the kernel does not keep | [Correct setups exit with 2 in every run](bugs/old-kernel-wrapped-stop-is-unknown.md) |

**Cost.** A server that handles the signal without exiting takes the whole timeout before its wrapper stops it, instead of half. A hung server under a trap is killed after up to twice the timeout. The coordinator allows a stop twice the timeout.
