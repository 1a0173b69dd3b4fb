# A failed stop passed if the agent was down when the server exited

**Found by** testing a limit of [the continued stop](agent-crash-leaves-stop-unobserved.md).

**How it showed.** The agent died during a stop under `output=$(server); exit 0`. The server exited with 101, and the restarted agent journaled a clean stop. Without the agent's crash, the server's code counts.

**Cause.** That wrapper is not suspended, so it reaped the server, whose code was lost with the agent's pidfd. The wrapper's code stood in.

**Fix.** A stop whose server's code is lost in this way is unobserved, unless the wrapper fails. Before Linux 6.15 the wrapper's code still stands in, as it [does with a running agent](old-kernel-wrapped-stop-is-unknown.md).

**Test.** `NodeJournalTest.stopWhoseServerIsReapedWithoutAnAgentIsNotClean`.

**Cost.** `node-exits` is not checked for a correct server either, if it is a daemon or has such a wrapper, and exits in a stop while its agent is down. Nothing else holds the code: the exit watcher is a shell, which cannot open a pidfd.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
