# Fleet packet loss was applied twice to datagrams

**Found by** an independent test of faults.

**How it showed.** With `loss-percent: 50`, 75% of the datagrams between two nodes' ports were lost.

**Cause.** Both machines count as the initiator of such a flow. The sender sampled each datagram in OUTPUT, and the receiver sampled it again in INPUT, as a reply.

**Fix.** The INPUT rule leaves out packets to the node's own ports, which the sender has sampled.

**Test.** `NetworkFaultTest.datagramsBetweenNodePortsAreNotSampledAgainByTheReceiver`.
