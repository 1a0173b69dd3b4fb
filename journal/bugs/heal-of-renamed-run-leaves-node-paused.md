# `heal` of a renamed run left a node paused

**Found by** an independent test of retention.

**How it showed.** The harness was killed during a pause, and the run directory was renamed. `heal --clean-up-only` exited 254.

**Cause.** `SavedRun` holds the agent's directory as an absolute path, and the clean-up looked for the undo log there.

**Fix.** A saved run takes the directory in which it was found, unless the stored path still has the same run. That exception keeps `heal` of a copy from stopping an original whose agent is running.

**Test.** `SavedRunTest`.
