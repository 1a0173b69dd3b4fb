# A fleet partition made `sendto` fail

**Found by** an independent test of faults.

**How it showed.** Nodes that sent UDP heartbeats got `EPERM` during a partition and exited, so a correct database exited with 4.

**Cause.** Linux reports a drop in the OUTPUT hook to the sender. Only the sender's machine knows which node owns the socket, so the rule cannot move to the receiver.

**Fix.** The rule sets the datagram's length to 65535 and its port to 0, and accepts it. The receiver discards it silently. Where the kernel refuses to rewrite packets, the agent logs that and drops as before. The cost is that the invalid datagrams travel over the network.

**Test.** `NetworkFaultTest.partitionDropsDatagramsWithoutFailingTheSend`.
