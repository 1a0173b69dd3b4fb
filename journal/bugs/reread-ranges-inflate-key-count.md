# A node's count of read keys included each repeated range again

**Found by** the simulator, once its random schedules drew unreadable keys.

**How it showed.** A node that failed one older key was reported as having answered for every key. Verdicts were right.

**Cause.** Each pass added the keys that it had read of an unfinished range, and the next pass read that range again.

**Fix.** An older key counts once its range is completely read. That costs one enumeration of the finished ranges after a pass that leaves others unread.

**Test.** `UnreadableKeyScenarioTest.keysOfARangeThatIsReadAgainAreCountedOnce`.
