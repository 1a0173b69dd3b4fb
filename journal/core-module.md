# A module for what the agent and the run model share

**Problem.** `run-model` parses test files and reads run logs, so it needs each kind of fault's name, effect and parameters, a run's assignment, and the layout of a run directory. Those classes were in `agent`. So `report` and `campaign`, which only read results, depended on process supervision, nftables and loop devices.

**Decision.** Commit f0143836 moves them to the module `core`, and splits each kind of fault on nodes in two:

| Part | Module | Content |
|---|---|---|
| Declaration | `core` | The name, the effect and the parameters, in `FaultTypes` |
| Implementation | `agent` | A subclass of `NodeFaultDeclaration` that applies, confirms and undoes it |

The faults on links are not split, because they act only through the interface `LinkControl`. `ArchitectureTest` fails if `core`, `run-model`, `report` or `campaign` uses a class of the agent, or if any packages form a cycle.

**Costs.**

- A declaration implements `NodeFaultType`, but its `applyFault` throws. The compiler does not notice a declaration without an implementation, so `FaultImplementationsTest` does.
- `core` depends on `recorder` for the recorders' placement, and on `transport` for JSON and credentials. It is therefore not the lowest module, despite its name.

No other design was built, and nothing was measured: the change moves code, and alters no behaviour or format.
