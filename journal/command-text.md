# Commands are not stored with a run

## Problem

`mysql -pX`, `redis-cli -a X` and `DB_PASS=X` passed the pattern that refused secrets in commands. They were then stored in five places: `run.json`, the local agent's
configuration, its saved run, each process's record, and the undo command of a stuck crash, which is part of the history.

## Options

| Option | Result |
|---|---|
| More patterns | Rejected: no list of them is complete |
| An owner-only file outside the run directory | Rejected on paper: a crash leaves it behind, and a reboot deletes it just when `heal` needs it |
| Each process reads the test file | Rejected on paper: an edit during the night would change a restarted coordinator's commands, and `--set` has no file |
| An environment variable | Rejected on paper: every node would inherit it |
| Pipes to child processes; only `heal` reads the file again | Chosen |

## Costs

- `heal` needs the test file to finish a run, and `--set` for what the command line had set. Without them it still heals with `--clean-up-only`.
- An agent that has adopted a service calls the plugin's `prepareStart` to get its stop command.
- The undo command of a stuck crash is `isoproof heal`, instead of the node's start command.
