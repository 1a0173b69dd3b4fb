# The copy of a node's logs lost files

**Found by** reading, and then reproduced by tests.

**How it showed.** Rotated logs were not copied to `logs/`, and went with the node's directory after a valid run. Of two logs with one name, the second replaced the first; a log named `log` replaced the node's output.

**Cause.** `NodeLogFiles` copied only the files that the plugin named, to a target made of the file's name alone.

**Fix.** Rotated files inside the node's directory are copied, and a name that is taken gets a number. Rotated files elsewhere stay where they are, since they can be years old and nothing deletes them.

**Test.** `NodeLogFilesTest`.
