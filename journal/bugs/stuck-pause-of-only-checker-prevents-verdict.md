# A stuck pause of a local run's checker prevented the verdict

**Found by** the simulator, with a fresh seed (3020385).

**How it showed.** The agent could not resume the paused checker. The run waited twice for `timeouts.check`, and ended unsealed and `unknown`.

**Cause.** A silent checker is replaced on another agent, and a local run has none. A paused process is never killed as hung.

**Fix.** As [for a worker process](stuck-pause-of-only-worker-prevents-sweep.md): a checker that a stuck fault keeps suspended is stopped and restarted, if no other one responds or can be started.

**Cost.** The new checker reads the history from its start.

**Test.** `SweepDelayScenarioTest.checkerOfALocalRunIsReplacedIfItsPauseIsStuck`.
