# `keep-runs` deleted another project's runs behind a symbolic link

**Found by** an independent test of the operator's tools, in the first fix of `keep-runs`.

**How it showed.** Two projects each had a `test.yaml`, and a link `runs` to one directory. One project's `keep-runs: 1` deleted the other's proofs.

**Cause.** The stored path of the test file was relative to the link, so both were `../test.yaml`. Pipes, such as `/dev/fd/63`, collided too.

**Fix.** Both paths are resolved first. A test file that is no regular file identifies no test, and its runs are never deleted.

**Test.** `RunFilesTest.projectsThatLinkToOneParentDirectoryHaveDifferentTestFiles` and `deviceIdentifiesNoTestFile`.
