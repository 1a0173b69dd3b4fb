# A clock offset stalled timed waits

**Found by** reading, and reproduced by an independent test of the faults.

**How it showed.** Under an offset of 5 s, a wait of 100 ms took 5.1 s in `std::future::wait_until`, read-write locks, `sem_clockwait`, `cnd_timedwait` and `timerfd_settime`. `timespec_get` was not shifted, and `gettimeofday(NULL, &zone)` crashed.

**Cause.** The library converted the deadlines of only five functions, and wrote through a null pointer.

**Fix.** It converts those of every timed wait and timer of glibc, and on x86-64 of `futex` through `syscall`. That wrapper cannot look up the real function, because allocators call it during their initialization.

**Test.** `ClockLibraryTest`.
