# `import` wrote into another run's directory

**Found by** an independent test of the operator's tools.

**How it showed.** `import FILE RUN` succeeded for a fleet run that had not been fetched. `report` then judged the imported file, and the invalid run became valid.

**Cause.** `import` looked only for a history, and such a run has none yet.

**Fix.** It refuses every directory that holds a run.

**Test.** `CommandFailureTest.importRefusesTheDirectoryOfARunThatWasNotFetched`.
