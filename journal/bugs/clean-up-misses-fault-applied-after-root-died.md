# "No fault remains" with a node still paused

**Found by** an independent test of the cells.

**How it showed.** The root died. A cell then paused a node, and that node's agent died. `heal --clean-up-only` exited with 0.

**Cause.** `CellRelease` reported an absent agent only if the root's copy of the cell's status had an open fault on it. Cells go on without the root, so that copy proves nothing.

**Fix.** Every absent agent is reported, and `heal` exits with 3. The agents are also asked twice, because a coordinator can reopen the run on the others until its own agent has killed it.

**Test.** `RootCoordinatorTest.cleanUpNeedsTheAnswerOfAnAgentWithoutAKnownFault`.
