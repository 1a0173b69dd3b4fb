# A slow recorder was moved or killed just after it had started to serve

- **Found by** `FleetRunTest.twoOfFiveRecordersAreReplacedAtOnceAndOneReturns` failed on an overloaded machine. A replacement needed 13 s to start,
  became active, and was moved again 2 s later. The test then killed other recorders, and the majority was lost.
- **Cause.** `RecorderWatchdog` counts replies only once an incarnation is 2 s old, and its timeouts could expire within those 2 s.
- **Fix.** The first reply of a new incarnation restarts the timeouts. Later ones do not, until an incarnation lasts or the process is restarted.
- **Test.** `RecorderReplacementScenarioTest.recorderThatStartsToReplyIsNeitherMovedNorRestarted`.
- **Cost.** A recorder that is silent and then replies only briefly is moved or restarted up to one timeout later.
