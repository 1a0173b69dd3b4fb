# The loss of a machine withdrew a lag that the first reads had shown

**Found by** an independent test of the sweep, and separately by an independent audit of the promises.

**How it showed.** The sweep's first reads showed that a replica lacked most appends. Its machine failed before the first reread, the node became `exempt`, and the run exited with 0.

**Cause.** The coordinator judged a node only by its rereads. The first reads are recorded, but their lengths are not reported to it.

**Fix.** With each page of incomplete keys, the checker reports the length that each node last served (`ServedLengths`). That comes from the history, so it outlasts the node and the coordinator. A lag is kept apart from the node's status, and outweighs an exemption. A later probe of the sweep is not held against a node that was read before it.

**Test.** `SweepEvidenceScenarioTest.lagInTheFirstReadOutlastsTheMachine`, with and without a takeover. `completeNodeThatIsLostAfterItsFirstReadIsBlamedForNoOtherNodeAndNoLaterProbe` is its control.
