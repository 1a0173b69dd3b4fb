# Volumes for power loss and disk faults

**Problem.** PostgreSQL with `fsync=off` passed any number of crashes, because SIGKILL keeps the page cache. A fault must discard unsynced writes, and the harness must never cause the loss that it reports.

**Decision.** A node's directory is an ext4 image on a loop device, if the schedule needs that. [The manual](../docs/faults.md#disk-faults) has the behaviour.

## The mechanism

| Option | Result |
|---|---|
| LazyFS, on FUSE | Probed. It needs no root, but was slower, and left MariaDB unable to start |
| Device mapper (`dm-flakey`) | Not in the development machine's kernel |
| `mount -o loop` and `losetup` | Rejected on paper: `losetup` cannot shrink an attached device, and one that it attaches leaks if the agent dies before the mount |
| `LOOP_CONFIGURE` with autoclear, and mount(2), from Java | Chosen. The kernel detaches the device with its last mount, also when a local run's namespace dies |

The agent stores no state of a volume. It finds the devices of an image by their backing file's inode, so `heal`, a restarted agent and a rebooted machine run the same code. A freeze or shutdown goes through the descriptor whose device was compared with the image.

**The fence.** A power loss first shrinks the device to 512 bytes, then shuts the file system down, and mounts the image through a new device. The first plan was to shut down, unmount and mount again. That has three problems, which the fence solves together:

- One open file, such as that of `tail -f`, blocks the unmount. A lazy unmount would leave two file systems that can write to one image.
- A later agent cannot ask whether a file system is shut down, but it can read a device's size limit.
- `disk-error` needs a mechanism too. It is the fence alone.

Each `unshare --mount` on the machine copies a fleet's mounts, and would keep their devices. Removing the mount point's directory detaches those copies.

## False results that were found

| Run | Result | Cause | Fix |
|---|---|---|---|
| PostgreSQL, `fsync=off` | `unknown`: no commit after the fault | Volumes were synced at first readiness, but the table is created later, and was lost | The coordinator has the volumes synced after the set-up |
| PostgreSQL, safe, 1 of 5 seeds | Exit 4: "pre-existing shared memory block (key 11) is still in use" | The System V key is the data directory's inode, which is 11 on every volume. A starting node attaches to the others' segments to examine them | An IPC namespace for each start. Random inode numbers would only make it rarer |

Three more were found by reasoning, and have tests:

- PostgreSQL logs a failed write of its WAL as an aborted child, which is a crash pattern. Crash patterns are ignored while a fault allows exits.
- A node that fills its volume would fail `node-exits`. The workload ends at 10% free, and an exit then is not judged. Growing the volume was rejected: a full host disk would still need this rule.
- A write that fails just before the heal of `disk-full` can end the server just after it. The heal waits 3 s with exits allowed. Always restarting the node would need no such time, but would never test a server's own recovery.

## Data outside the volume

etcd with `--unsafe-no-fsync` and a `--data-dir` outside its node's directory passed a power loss of all nodes, and the verdict counted fsync as tested.

| Option | Result |
|---|---|
| An option that declares where the data is | Rejected: the contract already names the place, and a declaration that nothing checks passes the same way |
| Require that files on the volume change | Rejected: a log does that, and so does a database with only its WAL elsewhere |
| Make the rest of the machine read-only for the node | Rejected on paper: it breaks sockets, services and containers |
| Compare the device of each file that the node has open for writing | Chosen. The user declares the files without data, through two options that exist. It misses a file that is closed after each write |

The agent checks at first readiness, which refuses the run, and before each fault, because a server may open its files later.

## Results

Runs of 12 to 30 s at 300 to 1,000 transactions a second, with one or two faults on all nodes, on a shared machine at a load of up to 150 on 32 cores.

| Setting | `crash` | `power-loss` |
|---|---|---|
| PostgreSQL 18, `fsync=off` | Exit 0 | `lost-write`: 3,525 appends |
| MariaDB 10.11, `innodb_flush_log_at_trx_commit=2` | Exit 0 | `lost-write`: 632 appends |
| etcd 3.4, `--unsafe-no-fsync` | Exit 0 | `lost-write`: 7,018 appends |
| `skipped-fsync` | Exit 0 | `lost-write`: 2,031 appends |

| Safe setting | Five seeds under `power-loss`, before the fixes above | Five more, after them |
|---|---|---|
| PostgreSQL | 4 pass, and 1 has the collision above | 4 pass. 1 is `unknown`: at that load nothing committed in its first 6 s |
| MariaDB | 5 pass | 4 pass. 1 has a real `lost-write`, below |
| MongoDB 8, etcd | 5 pass each | 5 pass each |
| The reference store | 5 pass | Not repeated |

One run each of PostgreSQL, MariaDB, MongoDB and etcd passed 4 s of `disk-stall`, `disk-full` and `disk-error` on all nodes. Each of them had nodes that exited.

### MariaDB loses commits that others have read

With its default settings and seed 616242658, a transaction read an append whose own commit had not returned, and the power loss erased it. The first suspect was the volume. But `crash`, which uses none, does the same, so MariaDB makes a commit visible before its log is written. Every proof has an indeterminate writer.

```sh
bin/isoproof run examples/mariadb-snapshot-isolation.yaml --duration 75s --workers 24 --rate 4000 \
  --set workload.shapes=observer --set 'faults={interval: 2s, duration: 200ms, random: [crash]}'
```

That lost 16 appends in 30 crashes, and 6 in 32 power losses.

A JDBC program without Isoproof agrees. On `mariadbd --no-defaults` 10.11.19, 16 connections each increment a row and 4 read all rows, at REPEATABLE READ. In 20 SIGKILLs, 57 values that a committed transaction had read were lost, and no acknowledged one.

## Smaller decisions

- **Logs are synced before a power loss,** because they explain the result. That commits ext4's journal, as any fsync does, and writes no other file's pages. Copying them out would cost their whole size in each fault.
- **Volatile files are deleted before the fence.** An agent that died between the two would otherwise leave lost writes beside surviving shared memory, which no power loss does.
- **A fault waits for a stop in progress.** A freeze that began during a `restart` would block the shutdown, whose timeout fails `node-exits`.
- **The canary is compared by content.** In a test, an append that was never synced came back as NUL bytes: ext4 had committed the new length alone.
- **Space is reserved after `mkfs.ext4`,** and only if it is free: a failed `fallocate` takes all free space for a moment. A kept image is trimmed only when its run is finished, because a node that cannot get its space back in a `heal` would fail `node-exits`.
- **`skipped-fsync` is a seccomp filter** on the thread that writes the Raft log. Ratis's "unsafe flush" still syncs a moment later, so by its design it would lose a write only in a race. A filter on the whole process would also hit RocksDB, whose corruption gives an exit and no proof.

## A stuck volume in the outcome

Volumes are released after the verdict, because that decides whether the data is deleted. A volume that another program kept open was therefore only printed. Changing the stored results afterwards would make them differ from `isoproof check`, which sees only the sealed log. Instead each agent releases and mounts its volumes once after the final stop, and the coordinator logs the failures before the seal. A file that is opened after that check is still only printed.
