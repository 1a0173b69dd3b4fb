# Recorder storage and speed

**Problem.** Five recorders must sync a million transactions a second, acknowledge within 5 ms at
50,000, and refill an empty disk on one core without stalling the workers.

## Roofline

A dedicated 32-core machine on which all five recorders share one virtual disk. A transaction takes
roughly 100 bytes of log.

| Limit | Measured with `dd oflag=dsync` | Bound |
|---|---|---|
| Small synchronous append | 0.33 ms alone, 0.71 ms with five at once | Median latency 0.7 ms; measured 1.0 to 1.4 |
| Large synchronous writes, five at once | 286 MB/s each | About 2.4 million a second with segments; measured 1.1 to 1.3 |

One thread reads the sockets, writes, syncs and replies, and the next group collects in the sockets
meanwhile. That needs no queue, timer or lock, and TCP supplies the back pressure. It is also the likely
reason for reaching half the disk's bound, since decoding does not overlap the sync. A second thread
was not built: it gains nothing on the fleet's one-core machines.

Overwriting preallocated space halves the sync time (0.33 ms with five at once). It was not built
either. Pages of an overwrite can reach the disk in any order, so an ordinary power loss would look
like corruption in mid-file, and a power loss of all recorders like a lost majority.

## Garbage collector

`bin/benchmark recording --rate R --seconds 10 --java-options=...` at commit 55a7538, two alternating
runs each, after a warm-up of only 5 s.

| Options | p99 at 50,000, ms | Highest rate, million a second | Compaction left after 15 s at that rate, s |
|---|---|---|---|
| `-Xmx384m` (G1) | 5.3, 5.5 | 1.19, 1.21 | 1.9, 2.3 |
| `-Xmx768m -XX:+UseZGC` | 5.2, 5.9 | 1.30, 1.28 | 0.8, 1.4 |
| `-Xmx384m -XX:+UseSerialGC` | 5.2, 5.1 | 1.07, 1.12 | 2.7, 2.5 |

**Wrong guess:** that collector pauses set the p99. On many cores they do not. On one core they
stall the workers, so recorders [now use ZGC](recorder-latency.md). With
a warm-up of 20 s, at commit 0e38292, the p99 was 3.9, 4.0 and 4.4 ms, which points to compilation. The
heap is bounded because, without a limit, a recorder grew to 1.15 GB on a 4 GiB machine that it shares
with the checker.

## Catch-up

Sending batches would make the source decode, and the receiver encode, a whole night, and would move
several times the bytes. Recorders cut segments at different points, but after one overlapping segment
the receiver's lengths equal the source's boundary, and every later segment is stored unchanged. On a
heavily loaded machine, with each recorder confined to one core, TLS, one more recorder down and 50,000
transactions a second, an empty recorder copied 2.2 GB in 48 and 47 s. The longest stalls of the workers
in that time were 108 and 100 ms.

On one-core VMs, freshly restarted recorders were unresponsive for seconds while catching up. One
cause is that the JDK's TLS is slow until it is compiled. Processor time of the receiving thread in a
new JVM, three alternating runs:

| Frames | JDK, ms | BoringSSL, ms |
|---|---|---|
| The first of 2 MiB | 217, 133, 177 | 28, 22, 27 |
| The third to twelfth of 2 MiB | 186, 175, 164 | 75, 80, 82 |
| 5,000 of 3 kB, warm | 411, 409, 406 | 247, 316, 243 |

## Control streams have their own files

The coordinator writes a record every second, so in shared files a takeover would have to open every
segment of the night. Separate logs cost one more sync a second.

## A full disk

Worker batches are refused while 64 MiB are still free. At first that also stopped catch-up. With a
real file system filled by another program, a recorder that restarted on `ENOSPC` then stayed in
`CATCHING_UP`, and a majority in that state could not have sealed. Catch-up may now use the reserve.

## Stream ranges in memory

The catalog held each file's range of each stream, at 34 bytes. Older files are now packed in groups of 128, and a search scans the groups' bounds and then one
group. With 52,000 files, or 3.6 billion transactions; the heap is the whole JVM's, and a search is the fastest of 300, for a file in the middle and for the last:

| Streams | Heap before, MiB | After | Search before, µs | After |
|---|---|---|---|---|
| 20 | 75 | 25 | 4 / 1 | 60 / 38 |
| 250 | 468 | 43 | 12 / 10 | 766 / 300 |
| 1,000 | 1,803 | 103 | 55 / 16 | 2,095 / 799 |

A search precedes the transfer of a whole segment, which takes about 8 ms, so the slower search was accepted.

## The scrubber

It verified two files a second, and a rotation ended only at the newest file. Above 130,000 transactions a second it never ended, so no old file was verified again.
A rotation now covers the files that exist at its start, and verifies one more file for each that is added. That reads a transaction's bytes in a segment once more.

## Fetching

A night's 6.8 GiB took 270 s. Each chunk was base64 in JSON, which an agent encodes without the optimizing compiler, and the next was requested only after it was written. Now bytes travel
as they are, for four files at once. The two changes were not timed separately. For 1 GiB over loopback with TLS, with each side confined to one core of an overloaded machine, in three alternating runs:

| | Wall, s | CPU of `fetch`, s | CPU of the agent, s |
|---|---|---|---|
| Before | 75, 70, 70 | 21.0, 18.9, 21.9 | 8.9, 8.6, 8.4 |
| After | 44, 35, 31 | 16.6, 15.1, 13.3 | 4.0, 4.0, 3.9 |

About 9 s of the CPU time of `fetch` is start-up, compilation and opening the history, and about 4 s is in the threads that copy. It was not measured on separate machines.
