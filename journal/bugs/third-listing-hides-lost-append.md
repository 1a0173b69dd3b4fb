# A lost append passed if only the third rereads revealed its transaction

**Found by** reading the code, and reproduced in the simulator.

**How it showed.** Three indeterminate transactions committed during the sweep, each on a key of the previous one. The last lost one of its two appends. The run exited with 0.

**Cause.** The sweep listed the incomplete keys at most three times, so nothing reread the key of that append.

**Fix.** While no node has failed, timed out or been left with a lag, the sweep lists keys until a listing has no new page. Each further listing then needs a newly revealed transaction. A sweep that cannot pass keeps the limit.

**Cost.** One more listing whenever the third had a new page.

**Test.** `RevealedAppendScenarioTest.appendThatTheThirdRereadRevealsAsMissingIsALostWrite`.
