# Two wrong findings after a small cluster had lost machines

**Found by** the simulator, once its random schedules varied the number of nodes. Both runs exited with 2, and still do.

| How it showed | Cause | Fix |
|---|---|---|
| One of two nodes was lost, and the other failed `convergence` because its reads needed a quorum | Only the loss of most nodes ended the reads without blame | If half of the nodes are lost and no other answers, a silent node is `not-checked` |
| The only node was lost while the worker processes moved, and the history stayed unsealed | Any failed sweep without an available process counted as prevented by that | It counts only while a node is left to read |

**Test.** `ClusterSizeScenarioTest`.
