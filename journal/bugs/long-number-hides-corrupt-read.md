# A corrupt element of over 1,000 digits from a client program passed

- **Found by:** an independent test of the plugins.
- **How it showed:** An `external` client returned such an element for 2 s. Those reads were indeterminate, and the run exited with 0.
- **Cause:** The JSON parser's default limits on numbers, field names and nesting made the line count as "not a reply".
- **Fix:** Such a line goes through `ReplyAbbreviator`, which cuts long numbers to strings and empties deep structures. Over 100,000 levels of nesting are still no reply.
- **Test:** `ExternalPluginTest.elementBeyondALimitOfTheJsonParserIsCorrupt`.
