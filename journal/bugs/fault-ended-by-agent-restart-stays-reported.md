# A fault that an agent restart had ended still excused an outage

**Found by** an independent test of faults.

**How it showed.** An agent crash ended a pause of 28 s after a few seconds. The results had the planned end, and an outage of 36 of 56 s exited with 0.

**Cause.** A restarted agent undoes its faults, but the coordinator asked only at the planned end. Coverage excused the planned duration.

**Fix.** The reply that reopens the run lists the active faults. If a confirmed fault is missing there, its detail says so, and it is healed once no part remains. A network fault is healed everywhere at once. Coverage excuses a fault only until its logged heal.

**Test.** `PartialFaultScenarioTest`: `pauseThatAnAgentRestartEndsExcusesNoLaterOutage` expects `unknown`.
