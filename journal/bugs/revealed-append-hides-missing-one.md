# A replica that lacked an append passed, because an indeterminate one made up for it

**Found by** the whole-run simulator (seeds 3659166 and 3678613), as wrong node results in invalid runs. A scenario then exited with 0.

The sweep compares lengths. A key's expected length omits an indeterminate append until some read has returned it, which the next listing normally corrects.

| How it showed | Cause | Fix |
|---|---|---|
| A replica that had stalled in one key passed, and the run exited with 0 | Later listings keep the expected length of a confirmed key, which was the one from before the confirmation | It is the length that the confirmation has read, without its own append |
| A node with a shorter list than the others passed after a confirmed loss | No listing follows that loss | The node is `not-checked`. The run cannot pass anyway |

**Test.** `RevealedAppendScenarioTest`.
