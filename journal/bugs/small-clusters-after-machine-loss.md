# Two wrong findings after a small cluster had lost machines

**Found by** the simulator, once its random schedules varied the number of nodes. 

| How it showed | Cause | Fix |
|---|---|---|
| One of two nodes was lost, and the other failed `convergence` because its reads needed a quorum | Only the loss of most nodes ended the reads without blame | If half of the nodes are lost, a silent node is `not-checked`. With four nodes, that turns a possible 4 into 2 |
| The only node was lost while the worker processes moved, and the history stayed unsealed | Any failed sweep without an available process counted as prevented by that | It counts only while a node is left to read |

**Test.** `ClusterSizeScenarioTest`.
