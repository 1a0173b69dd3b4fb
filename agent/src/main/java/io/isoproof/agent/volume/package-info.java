/**
 * Nodes' directories as ext4 volumes on loop devices, for power loss and disk faults.
 *
 * <h2>Confirmation and heal</h2>
 *
 * <table>
 *   <tr><th>Kind<th>Effect<th>Confirmed by<th>Heal
 *   <tr><td>{@code power-loss}
 *       <td>SIGKILL. Unsynced writes are discarded, and the plugin's volatile files deleted
 *       <td>An unsynced file has lost its content
 *       <td>Starts the node
 *   <tr><td>{@code disk-stall}
 *       <td>Writes block. Earlier ones are flushed first
 *       <td>The kernel has frozen the file system
 *       <td>Thaws it
 *   <tr><td>{@code disk-full}
 *       <td>Writes that need a new block fail with {@code ENOSPC}
 *       <td>4 KiB cannot be allocated
 *       <td>Frees the space, waits 3 s, and starts the node if it has exited
 *   <tr><td>{@code disk-error}
 *       <td>Whatever reaches the device fails with {@code EIO}. Unsynced writes are lost
 *       <td>A synced write fails
 *       <td>Kills the node, mounts the volume again, and starts the node
 * </table>
 *
 * <p>From the start of {@code disk-full} or {@code disk-error} until its heal, a node may exit or
 * log a crash without failing {@code node-exits}. A node has at most one of the three {@code disk-}
 * faults at a time, and a second has no effect on it. That fault ends early if another one has to
 * thaw the volume to kill the node, or needs a working disk to stop or start it.
 *
 * <h2>Volumes</h2>
 *
 * <ul>
 *   <li>A node may have no other file open for writing, except its {@code log-files}, its {@code
 *       volatile-files}, deleted files and those directly in {@code /dev/shm}. At its first
 *       readiness, such a file ends the run with exit code 254. Later, these faults miss the node,
 *       as they do one that has never been ready.
 *   <li>Each volume reserves {@code database.volume-size} in the run's directory, so a full host
 *       disk does not affect it. A run is refused if that space is missing, or on Btrfs, ZFS or
 *       bcachefs, which cannot reserve it.
 *   <li>The workload ends early when a volume has under 10% free. If a node exits then, {@code
 *       node-exits} is not checked.
 *   <li>A volume is synced when its node is first ready, and after the plugin's set-up. The node's
 *       declared log files are synced before a {@code power-loss} or {@code disk-error}.
 *   <li>Each start of a node has its own System V IPC namespace.
 * </ul>
 */
@NullMarked
package io.isoproof.agent.volume;

import org.jspecify.annotations.NullMarked;
