# A standby that is cut off

## Problem

Simulator seeds 570216 and 573261 isolate the standby's machine, which also has an agent. The standby takes over, gets no epoch within `timeouts.recorder-majority`, and ends the run as `unknown`.
Without an epoch it uses each agent's current one. The partition ended during its last seconds, so it ended the run on all agents, under a coordinator that was still sweeping.
The shorter takeover delay after the workload only moved that window into the range of the simulated partitions. The scenario test has the same window during the workload.

## Options

| Option | Result |
|---|---|
| A standby without an epoch never ends the run | Not built. After a real loss of the coordinator and a majority, the agents would stop the nodes that `heal` needs |
| It asks the other coordinators before it ends the run | Not built. Agents can connect while that request times out |
| It stands by again when a periodic task sees a new agent after the timeout | 5 of 10 partition lengths failed. It had already opened the run on the agents, after which the active coordinator got no reports from them |
| It stands by again when a new agent connects in the second half of the timeout or later, before it opens the run there | 2 of 25 failed, for the cause below. Chosen |

An epoch that was granted in the last 2 s of the timeout preceded the first successful status poll, so the new coordinator declared the majority lost. The grant now counts as contact with a majority, and all 25 pass.
