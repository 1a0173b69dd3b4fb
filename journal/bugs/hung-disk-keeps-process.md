# A worker, checker or replacement recorder stayed on a machine whose disk hung

**Found by** an independent test of the harness's failures, with a frozen file system.

**How it showed.** The machine's agent kept reporting, so nothing moved although other agents were idle. A worker process was restarted there every 90 s, a recorder never left such a spare, and the only checker gave no result. Runs with such a worker or checker exited with 2.

**Cause.** Only a refused start counted as a failure, not an unanswered one, and the timeouts for a silent start needed a running process. The checker printed its progress from a thread that never touches the disk.

**Fix.** `AgentSession` tracks unanswered starts. A worker process moves if its launch takes `timeouts.agent`, and any launch that takes 60 s counts as a repeated failure. The checker rewrites the modification time of its directories each second, and is silent once that has blocked for `timeouts.agent`, so another agent takes over.

**Limit.** A disk that still accepts that write into memory is noticed only once it blocks too.

**Test.** `HungLaunchScenarioTest` and `DiskProbeTest`. Freezing a file system needs root, so no test does.
