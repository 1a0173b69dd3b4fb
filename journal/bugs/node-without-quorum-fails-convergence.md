# A correct node without a quorum failed `convergence`

**Found by** the whole-run simulator (seeds 3567547, 3584174 and 3587775), and by reading the code that they led to.

| How it showed | Cause | Fix |
|---|---|---|
| One peer was lost, and another was stopped or behind a broken route. The silent node was blamed | Only lost peers excused a silence | Interrupted peers, and those that a fault still holds, count toward the half too |
| A quorum returned after 45 s and needed 30 s to recover. The run exited with 4 | Only the last moment of the timeout had to have a quorum | The timeout excludes the time without one |
| A restarted node became ready, and failed at its next unanswered read | The restart reset the timeout only until the node was ready | The sweep keeps the time of the restart |
| A node exited normally while its agent was away, and was restarted too late to recover | As in the second row | The timeout excludes the node's own interruptions |
| A lagging node was rebooted, and failed at its first answer | The deadline for lag ignored restarts | It is at least `timeouts.recovery` after the restart |

**Cost.** A node that really hangs fails later, by the time without a quorum or an agent. If half of its cluster stays absent, it is `not-checked`, which gives 2 instead of 4.

**Test.** `SilentNodeScenarioTest`.
