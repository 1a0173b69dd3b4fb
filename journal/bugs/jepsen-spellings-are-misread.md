# The Jepsen reader misread two spellings

**Found by** reading, and then reproduced.

**How it showed.** `#:a{:b 1}` and `{:a/b 1}` were different keys, which gives a false `garbage-read`. `[:r 1 :timeout]` in an `:info` gave exit code 254, although such results are documented as ignored.

**Cause.** The scanner took `#:a` for a tag. The parser required a list as every read result, because it learns the operation's type only later.

**Fix.** A namespaced map's keys are qualified. A result that is no list is an error only in an `:ok`.

A third suspicion is no bug: a duplicated line with an append gives 254. The file then says that one element was appended twice, as it would if a client had retried. No verdict is sound for that, and the message names both transactions and the gap.

**Test.** `JepsenSyntaxTest.givesKeysAndElementsCanonicalNames` and `JepsenPairingTest.ignoresAnyReadResultOfAnOperationThatIsNotOk`.
