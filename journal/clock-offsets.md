# Clock offsets for packed nodes

**Problem.** Several nodes share a machine, so setting the machine's clock would shift all of them, and the harness too. Time namespaces shift only the monotonic clocks.

**First design: libfaketime** (commit 355aed9). It worked for a JVM and for PostgreSQL 15. Two things went wrong.

- Each killed node left two files in `/dev/shm`. We had guessed that `FAKETIME_DISABLE_SHM` prevents this, but Debian's 0.9.10 has no such variable. The agent now records the process IDs and deletes the files at the end of the run.
- MongoDB 8.0.23 never started: even `mongod --version` hung. The backtrace showed tcmalloc's initialization calling `poll`, libfaketime initializing itself inside that call, and a failed `dlsym` calling `malloc` while tcmalloc held its lock.

| Tried for MongoDB | Result |
|---|---|
| The single-threaded libfaketime | The same hang |
| The offset in a variable instead of a file | The same hang |
| A copy of the library that does not export `poll` | The same deadlock one step later, in `clock_gettime` |
| Our own library, which uses a raw system call until its constructor has run | Works |

**Cost of reading the wall clock**, in three alternating trials of 2 million calls on a busy 32-core machine:

| Library | ns a call |
|---|---|
| None | 37, 36, 34 |
| `clock_offset.c` | 52, 50, 48 |
| libfaketime, multi-threaded | 667, 715, 686 |

**Decision.** Prefer our own library, and fall back to libfaketime. Both read the same offset file, so only the library's path differs. The agent compiles it on first use. Compiling it in the build would make a C compiler a requirement for every user, though most schedules have no clock fault.

**Known gap.** A wall-clock deadline that a program passes straight to the `futex` system call is not converted, so that wait is longer or shorter by the offset.
