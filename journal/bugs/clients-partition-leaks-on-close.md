# A partition of the clients let the last segment of a connection through

**Found by** an independent test of the faults.

**How it showed.** With the workers on a machine without nodes, each pending request reached its node and committed when its worker closed the connection, 1.6 s into the partition.

**Cause.** On that machine, connection tracking starts with the fault, and a dropped packet creates no entry. A FIN without an entry is invalid, and `ct mark != ...` does not match a packet without an entry.

**Fix.** The clients' rules also select invalid packets on the nodes' ports. Starting the tracking with the run would not survive a reload of the firewall.

**Test.** `NetworkFaultTest.clientsPartitionDropsTheLastSegmentOfAnOlderConnection`.
