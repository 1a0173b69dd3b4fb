# A firewall's reload disabled partitions

**Found by** an independent test of the faults.

**How it showed.** After `nft flush ruleset` on the node machines, no partition had an effect. A flush during a partition ended it, yet it was reported with its whole duration.

**Cause.** The rules that mark connections were installed only when the nodes' identities changed. Nothing looked at a fault's rules after its confirmation.

**Fix.** The transaction that installs a fault installs the marking rules too. The agent lists one chain of each network fault twice a second, and reports a fault without rules as `INTERRUPTED`. The coordinator then heals it everywhere, as after an agent's restart. Installing the rules again would have left a gap that the log does not show.

**Test.** `NetworkFaultTest.reloadOfTheFirewallInterruptsAPartitionAndSparesTheNext`, `PartialFaultScenarioTest.partitionWhoseRulesAreFlushedOnOneMachineIsUndoneOnTheOthers`.

**The last half second.** By reading, a flush after the agent's last check is not named. The fault's effect was confirmed, and its logged end is at most 0.5 s late, as after any flush that a check does find. No rule remains. The outcome is therefore the same as if the flush were named.
