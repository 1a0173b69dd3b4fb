# A recorder with an unreadable file never started again

- **Found by:** an independent test of the recording.
- **How it showed:** After reads of one segment failed with EIO, the recorder exited at every start. The crash of a second recorder then ended the run.
- **Cause:** Only a wrong checksum counted as damage. A failed read was a failure of the whole disk.
- **Fix:** `FileDisk` reports a file that opens but cannot be read as corrupt, so segments, logs, the state and the membership take the existing paths for damage. A failure to open, such as a lack of descriptors, says nothing about the contents and still ends the process.
- **Test:** `RecorderStoreTest.unreadableFileIsQuarantinedAndFetchedAgain`.
