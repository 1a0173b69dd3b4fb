# A key that cannot be read ends no other read

## Problem

An audit made one key unreadable on every node, and lost writes of other keys. The run exited with 2 instead of 1. A session retried the key until its
node timed out, the coordinator then deactivated each node, and no step after the reads ran.

## Decision

- **Worker.** A key that fails in a transaction of its own is retried after all others. The rest of its chunk is deferred in two halves, so that a run of
  adjacent failing keys does not use up the timeout. The rule for giving up is unchanged, except that it takes two failures: one hung read lasts the whole timeout.
- **Coordinator.** A node that times out gets its final status, and no step waits for it. It stays active while it answers for some key of the step.
  Keys that no node has read are not confirmed.

Before the change, 6 of the 8 cases of `UnreadableKeyScenarioTest` failed, four of them with the wrong outcome.

| Rejected without building it | Why |
|---|---|
| Reading a control key to tell a dead node from a failing key | The control key can be the one that fails. A node that answers only for unwritten keys would be tried for every key |
| Skipping a key after one failure | A node with transient errors would leave some key unread in every pass, and fail |
| Listing every unread key in the result | A dead node has millions. Rereads already have a length for each key. The first read repeats the share or range, and names one key |

## Limits

- A node is deactivated if it fails every key of one page of the checker's list, which has at least 2,000 keys unless it is the last. Later pages are then not confirmed.
- Two single keys that hang one after the other, or at the same time, end the pass on their node. The next pass starts that share again.

## Indeterminate confirmations

A confirming append that committed without an answer made the next attempt's list longer, which looked like a revealed append and delayed the proof by
`timeouts.recovery`. The worker now leaves its own earlier attempts out of the length. An attempt of another worker process is still counted.
