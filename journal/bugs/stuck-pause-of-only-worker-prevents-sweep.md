# A stuck pause of a cluster's only worker process prevented its sweep

**Found by** the second reader of the simulator's oracles, with a fresh seed (1044046).

**How it showed.** An agent could not resume the paused process. The sweep waited for `timeouts.recovery`, although another worker machine was free, and the run ended unsealed and `unknown`.

**Cause.** The sweep replaced only processes whose agent was silent or reported them as running.

**Fix.** If no process of a cluster responds after the workload, each one that a stuck fault keeps suspended is stopped and replaced. Its stop lets the heal succeed.

**Test.** `SweepDelayScenarioTest.onlyWorkerProcessIsReplacedIfItsPauseIsStuck` fails without the fix.
