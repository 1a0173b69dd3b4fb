# The reference store trusted another user's file

**Found by** reading.

**How it showed.** A unit test showed that a node takes its recovery bounds from a file in `/dev/shm` whoever owns it.

**Cause.** Only the file's type was checked.

**Fix.** A node refuses a file that its user does not own.

A corrupt log is no such case. An independent test corrupted the middle of one node's log: the node cut it off and caught up, and the run was valid. Corrupting all three lost writes, and the run proved that. Two runs left no file in `/dev/shm`.

**Test.** `BoundsFileTest.refusesTheFileOfAnotherUser`.
