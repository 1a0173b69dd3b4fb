# Authentication and framing

**Problem.** Agents run as root and apply faults, and up to 1,000 machines are added and replaced without anyone issuing certificates.

| Option | Outcome |
|---|---|
| A certificate for each host name | Not built: a replacement machine would need the authority's key |
| New credentials for each run | Not built: they would have to travel over the long-lived channel that they are meant to improve on |
| One certificate for each fleet, and a scope in the first frame | Chosen |

A recorder's scope contains the run ID, and a listener never sends its own. So a worker left over from last night cannot write into tonight's history. This separates runs from each other; it does not defend against a hostile holder of the fleet's key. Without the client certificate requirement, 2 of the 9 tests in `AuthenticationTest` fail, and without the scope comparison, 1.

Recorders need binary frames and agents need typed requests. One type byte lets both share the handshake. A request's type is looked up among the records of a sealed interface, so a peer cannot name any other class.

## Fuzzing

Jazzer compares the frame decoder with a second decoder in the test. Its first finding, a double release after 18,671 inputs, came from the test's set-up: it drove Netty's `EmbeddedChannel` re-entrantly and from request threads, which a real event loop never does. With inputs passed through `writeInbound` and requests served on the calling thread, 980,045 frame streams and 4,545,515 request bodies gave no finding, in 90 s each.

```sh
JAZZER_FUZZ=1 bin/mvn -pl transport test -Dtest='WireFrameFuzzTest#delivers*'
```
