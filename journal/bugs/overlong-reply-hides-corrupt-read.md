# A huge corrupt list from a client program passed

- **Found by:** an independent test of the plugins.
- **How it showed:** An `external` client's read with 4.5 million garbage elements exited with 0, and one with 1,000 exited with 1.
- **Cause:** The reply was longer than 16 MiB, so the program was replaced and the read became indeterminate.
- **Fix:** `ReplyAbbreviator` parses an overlong line as it arrives, and keeps 100,000 elements of each array. That is ten times the most appends to a key, so the kept prefix of a longer list still proves an anomaly. A reply that has too much data even so, or a string of over 20 million characters, still counts as a failure of the program.
- **Test:** `ExternalPluginTest.overlongReplyKeepsTheStartOfItsCorruptList`.
