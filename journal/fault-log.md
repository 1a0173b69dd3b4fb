# The fault log

**Problem.** A fault must be logged before it is applied, and end healed or reported as stuck, while coordinators, agents and recorders fail. Real processes reach only a few of the possible orderings.

**Design.** `FaultLog` and the agent's `FaultStateMachine` do no I/O. `FaultLogSimulationTest` runs both under one seeded clock, with three agents and up to two coordinators. Messages are delayed, lost and duplicated; agents crash or get I/O errors before and after each step; a fenced coordinator keeps running. The recorders are a model of their contract, because they have a simulator of their own.

## What a successor inherits

A fenced coordinator can leave unacknowledged records. Its successor may not see them, yet they can reach the sealed history, where an intent without a heal reads as a stuck fault.

| Option | Result |
|---|---|
| Put the epoch in fault IDs | Rejected on paper: it avoids collisions, but the orphan intent still reads as stuck |
| The successor lists the open faults' IDs | Rejected on paper: a heal that only the successor saw can be missing from the sealed history |
| The successor's first record holds every fault that it read, and replaces all earlier fault records | Built first. An intent that it did not see was never acknowledged, so it was never applied. After two hours of ten clusters the record had 6.3 MB, and it would exceed a batch near 65,000 faults |
| It omits the faults below the first open one | Rejected on paper: one fault on a lost machine stays open all night |
| It omits the heals that precede an applied fault's intent, which must have been durable | Rejected on paper: it needs the intents, which a takeover does not decode |
| It omits the heals before the last checkpoint but one. A coordinator logs a checkpoint every 1,000 records, once the previous one is acknowledged | Chosen: 128 kB in the same run. Replay keeps healed faults and replaces the others, which also reads the earlier format |

## A takeover after two hours

`LongRunScenarioTest` with 7,200 s simulates ten three-node clusters, whose coordinator crashes 20 s before the end. Of 11,990 faults none was skipped, and 4 were late or without effect. Its log had 61,000 records and 34 MB, which take 8 MB on a recorder. Nine-node clusters have more targets, so their logs are larger.

That log was then written to three real recorders without worker streams, and read by a new JVM on one core of a loaded machine:

| Step | Three runs |
|---|---|
| Acquire the epoch and read the log | 1.9 to 2.2 s |
| Decode it | 2.9 to 4.0 s |
| Decode every record of a file | 3.3 to 4.0 s |
| Decode only the last sample of a phase and the last record of a fault, alternately with the above | 2.2 to 2.9 s, of which loading Jackson takes about 2 s |
| Heap with the text, and after it is released | 93 and 17 MB |

Skipping only consecutive samples had gained 0.3 to 0.6 s, because fault records lie between them. The log repeated eight times, with 96,000 faults, took 7.1 s and 395 MB. One coordinator therefore keeps the limit of 100,000 faults, and a run may have 1,000,000.

Each appended record also left its timeout of a day in the control client's timer queue. That timer is now cancelled.

## Results

100,000 seeds, each with three endings (a normal end, no recorder majority, no coordinator), pass. They include intents that are logged ahead, replaced and withdrawn. The normal endings logged 1.99 million faults: 683,000 took effect, and 343,000 ended stuck.

```sh
bin/mvn -pl coordinator -am test -Dtest=FaultLogSimulationTest -Disoproof.faultScheduleCount=100000
```

Each planted defect is caught within 1,000 seeds: an acknowledgement before durability, a forgotten fence, an unsynced undo log, and a failed heal counted as healed.

The first run found a real bug, at seed 186. An agent recorded "healed, never applied" for a fault whose apply request was delayed. That write reached the disk but reported an error, so the apply was then accepted. After a restart, replay took the fault for resolved, left it in effect, and answered "healed". Replay now lets the later intent win.

## With real processes

`FaultLifecycleTest` kills the coordinator and the agent at four steps each, for pauses, partitions and crashes, and inspects processes and packet filters afterwards. It needs no hook in the product: SIGSTOP on the recorders or the agent holds a step open.

It found that `heal` could not resume a dead run. An agent that has cleaned up announces no run but still rejects lower epochs, and the coordinator has no epoch until that agent starts the recorders. The coordinator now finds the agent's epoch by counting up, and uses it only until the recorders grant one.
