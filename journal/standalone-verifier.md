# A second verifier, from the format's page

The checker and `isoproof verify` could share a misreading of the definitions, and the page could omit what both assume. So `tools/verify_proof.py` was written from `docs/proof-format.md` before any Java source was read. It accepted the checker's 27 proofs on its first run.

The page left four points to inference, and now states them: which reads can witness which derived edge; that minimality compares classes, not suffixes; what makes a witness unused; and that direct anomalies ignore appends to other keys.

"Every alteration is rejected" is the wrong test once the digest is recomputed, because about 40% of single alterations leave a valid proof. The test instead requires that both verifiers reject the same ones. Of 3,225 alterations they first differed on 110, all for one reason: the script ignored an operation of unknown kind.

The aim was 150 lines, and the script has 256. It covers 11 direct claims, 6 edge kinds, 3 kinds of clock evidence and minimality. A shorter script would have to skip rules.
