# A second verifier, from the format's page

The checker and `isoproof verify` could share a misreading of the definitions, and the page could omit what both assume. So `tools/verify_proof.py` was written from `docs/internals/proof-format.md` before any Java source was read. It accepted the checker's 27 proofs on its first run.

The page left four points to inference, and now states them: which reads can witness which derived edge; that minimality compares classes, not suffixes; what makes a witness unused; and that direct anomalies ignore appends to other keys.

"Every alteration is rejected" is the wrong test once the digest is recomputed, because about 40% of single alterations leave a valid proof. The test instead requires that both verifiers reject the same ones. Of 3,225 alterations they first differed on 110, all for one reason: the script ignored an operation of unknown kind.

## Length

The aim was about 150 lines, and it is missed. The script covers 11 direct claims, 6 edge kinds, 3 kinds of clock evidence and minimality. To see whether the first version was merely verbose, a second was drafted from the page alone, without reading the first or the Java source. That draft was then restructured, with the first version at hand for its command line and messages.

| Version | Lines after `ruff format --line-length 120` | Without blank lines, comments and docstrings |
|---|---|---|
| First, which had 257 lines in a denser layout | 320 | 270 |
| Second draft | 249 | 204 |
| Restructured, and in use | 248 | 194 |

One generator of dependencies now serves both the claimed edges and the minimality graph, and one pass indexes each transaction's operations. That paid for the error messages and the check of operation kinds that the draft lacked. Minimality takes about 40 of the lines and the direct claims about 45, so only a verifier of cycles without minimality would be near 150. We kept the rules.

The second reading found two more faults in the page. It called every field required and gave a cycle's claim as `{kind, edges}`, while a later section used an optional `conflictingReads`. And the search state that it suggested for minimality could not tell G0 from G1c, or remember two adjacent `rw` edges.

Single alterations rarely create a chord, so both scripts and `isoproof verify` were also run once on 40,000 random proofs with correct digests. All three accepted the same 7,522, which cover all 25 types. Of the rest, 5,826 were true cycles that were not minimal.
