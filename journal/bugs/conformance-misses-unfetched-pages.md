# `bulk-read` passed a client that fetched one page

- **Found by:** an independent test of the plugins.
- **How it showed:** A client that returned only the first 100 rows of a query passed `conformance`, and then made a correct Redis invalid.
- **Cause:** Only 4 of the check's 1,000 keys existed, so the result fitted any page of rows.
- **Fix:** The check writes all 1,000 keys and reads them, and reads again with every third key missing. It costs 50 transactions instead of 4.
- **Test:** `ConformanceSuiteTest` with the defect `FIRST_ROWS_ONLY`, whose page has 999 rows.
