# A long corrupt list kept a run from ending

- **Found by:** an independent test of the plugins.
- **How it showed:** One row repeated a corrupt element 1,500,000 times. The run stayed in `checking`, and the agent's log grew by 24 MB a second.
- **Cause:** The explanation showed every occurrence of the witness. The checker's result then exceeded the limit of a JSON string, and the agent logged each rejected repetition in full.
- **Fix:** An explanation shows three occurrences of a witness. The agent logs only the start of a rejected line.
- **Test:** `ProofExplainerTest.showsOnlyTheFirstOccurrencesOfARepeatedWitness`.
