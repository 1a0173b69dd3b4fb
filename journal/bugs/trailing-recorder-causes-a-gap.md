# A trailing recorder that restarted alone gave an intact majority a gap

**Found by** an independent test of the [detection of old disks](old-disk-is-not-detected.md).

**How it showed.** A recorder that trailed restarted while its peers were down, and heard the writers. After a full outage, `check` of its directory and of one with every batch reported a gap, and exited with 2 instead of 1.

**Cause.** A recorder cannot tell a trailing disk from an old one, and deleted its `membership` file in both cases. The next start then also lacked the lengths by which it detects the loss of its newest files.

**Fix.** The recorder keeps the file and appends the required lengths that it lacks. A reader counts the directory as intact if the run's directories together hold those lengths.

**Cost.** `membership` has an optional second list, which is present only in that state. An earlier build reads such a file as damaged, and so does not count the directory. The recorder rewrites the file when the list changes, at most once in a tick of 20 ms.

**Test.** The two `trailingRecorder` tests of `OldDiskTest`.
