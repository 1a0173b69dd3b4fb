# `heal` dated the events of an unobserved node too early

**Found by** the whole-run simulator (seeds 3503498 and 3544743).

**How it showed.** An agent was away when the harness died, and first reported to `heal`. The timeline had its node up while it was still paused. The times of interruptions were wrong in the same way, and coverage excused too little time.

**Cause.** An event's time was the run's elapsed time minus the event's age. The elapsed time stops while neither a coordinator nor a worker measures it, but the age does not.

**Fix.** The record of an unobserved node has the agent's clock at its last report, in the new optional field `agentClockMillis`. A successor dates an event from before the pause by its distance from that report. An event between two such pauses can be late by the first one.

**Test.** `NodeTimelineScenarioTest`.
