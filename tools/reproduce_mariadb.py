#!/usr/bin/env python3
"""Reproduces three anomalies of MariaDB without Isoproof, on a temporary server.

Needs PyMySQL. Exits with 1 if the anomaly occurred.
"""

import argparse
import itertools
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time

import pymysql

ROW_COUNT = 16


class Server:
    """A server with default settings, apart from `arguments`, that listens on a Unix socket."""

    def __init__(self, installation, directory, arguments):
        os.environ["LD_LIBRARY_PATH"] = f"{installation}/lib/{os.uname().machine}-linux-gnu"
        options = ["--no-defaults", f"--basedir={installation}", f"--datadir={directory}/data"]
        if os.geteuid() == 0:
            options.append("--user=root")
        subprocess.run(
            [f"{installation}/bin/mariadb-install-db", *options, "--auth-root-authentication-method=normal"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.socket = f"{directory}/socket"
        self.command = [f"{installation}/sbin/mariadbd", *options, "--skip-networking"]
        self.command += [f"--socket={self.socket}", f"--log-error={directory}/log", *arguments]
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.command, stderr=subprocess.DEVNULL)
        while self.process.poll() is None:
            try:
                return open_cursor(self.socket).connection.close()
            except pymysql.OperationalError:
                time.sleep(0.1)
        sys.exit(f"{self.command} exited with code {self.process.returncode}")

    def kill(self):
        self.process.kill()
        self.process.wait()


def open_cursor(socket):
    cursor = pymysql.connect(unix_socket=socket, user="root", database="test", autocommit=True).cursor()
    cursor.execute("SET SESSION innodb_snapshot_isolation = ON")
    return cursor


def read_values(cursor, clauses="FORCE INDEX (PRIMARY)"):
    cursor.execute(f"SELECT id, value FROM counters {clauses}")
    return tuple(value for _, value in sorted(cursor.fetchall()))


def run_client(socket, row_id, deadline):
    """Increments `row_id`, or returns the distinct snapshots that it reads if `row_id` is None."""
    snapshots = set()
    try:
        cursor = open_cursor(socket)
        while time.monotonic() < deadline:
            if row_id is None:
                snapshots.add(read_values(cursor))
            else:
                cursor.execute("UPDATE counters SET value = value + 1 WHERE id = %s", [row_id])
    except pymysql.OperationalError as error:
        if error.args[0] not in (2003, 2006, 2013):  # The codes of a lost connection.
            raise
    return snapshots


def collect_snapshots(server, seconds, kill):
    """Runs a writer and a reader for each row. With `kill`, SIGKILL ends them after `seconds`."""
    deadline = float("inf") if kill else time.monotonic() + seconds
    clients = [(server.socket, row_id, deadline) for row_id in [*range(ROW_COUNT), *[None] * ROW_COUNT]]
    with multiprocessing.Pool(len(clients)) as pool:
        results = pool.starmap_async(run_client, clients, chunksize=1)
        if kill:
            time.sleep(seconds)
            server.kill()
        return set().union(*results.get())


def reproduce_long_fork(server):
    """Values only grow, so the snapshots of any commit order form a chain."""
    snapshots = sorted(collect_snapshots(server, 30, kill=False), key=sum)
    forks = [pair for pair in itertools.pairwise(snapshots) if any(a > b for a, b in zip(*pair))]
    print(f"{len(forks)} incomparable pairs among {len(snapshots)} distinct snapshots", *forks[:1])
    return bool(forks)


def reproduce_lost_read(server):
    """A value that a committed transaction has read must survive a crash."""
    lost_count = 0
    for _ in range(10):
        snapshots = collect_snapshots(server, 2, kill=True)
        server.start()
        recovered = read_values(open_cursor(server.socket))
        lost_count += sum(max(read) > value for value, *read in zip(recovered, *snapshots) if read)
    print(f"{lost_count} values were read and then lost in 10 crashes")
    return lost_count > 0


def reproduce_locking_read(server):
    """A locking read of a row that changed after the snapshot must fail with error 1020."""
    reader, writer = open_cursor(server.socket), open_cursor(server.socket)
    writer.execute("CREATE INDEX by_value ON counters (value)")
    is_violated = False
    for index, lock in itertools.product(["PRIMARY", "by_value"], ["FOR UPDATE", "LOCK IN SHARE MODE"]):
        reader.execute("START TRANSACTION")
        snapshot = read_values(reader)
        writer.execute("UPDATE counters SET value = value + 1 WHERE id = 0")
        try:
            values = read_values(reader, f"FORCE INDEX ({index}) {lock}")
            print(f"{index}, {lock}: read {snapshot[0]}, and then {values[0]}")
            is_violated |= values != snapshot
        except pymysql.OperationalError as error:
            print(f"{index}, {lock}: {error}")
        reader.execute("ROLLBACK")
    return is_violated


ANOMALIES = {
    "long-fork": reproduce_long_fork,
    "lost-read": reproduce_lost_read,
    "locking-read": reproduce_locking_read,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installation", help="the parent of sbin/mariadbd, such as .databases/mariadb-10.11")
    parser.add_argument("anomaly", choices=ANOMALIES)
    parser.add_argument("server_arguments", nargs=argparse.REMAINDER, help="further arguments of mariadbd")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        server = Server(os.path.abspath(options.installation), directory, options.server_arguments)
        try:
            cursor = open_cursor(server.socket)
            cursor.execute("CREATE TABLE counters (id INT PRIMARY KEY, value INT NOT NULL)")
            cursor.executemany("INSERT INTO counters VALUES (%s, 0)", [[row_id] for row_id in range(ROW_COUNT)])
            return int(ANOMALIES[options.anomaly](server))
        finally:
            server.kill()


if __name__ == "__main__":
    sys.exit(main())
