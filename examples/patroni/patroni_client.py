"""A PostgreSQL client program for Isoproof's external plugin. It sends each transaction to the primary."""
import json
import os
import select
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg2
from psycopg2 import errors, extensions, sql

ADMINISTRATION_TIMEOUT_SECONDS = 2
thread_state = threading.local()


def wait_for_socket(connection):
    """Waits for the server until this thread's deadline. After an exception, psycopg2 closes the connection."""
    while (state := connection.poll()) != extensions.POLL_OK:
        poller = select.poll()
        poller.register(connection.fileno(), select.POLLIN if state == extensions.POLL_READ else select.POLLOUT)
        if not poller.poll(max(0, thread_state.deadline - time.monotonic()) * 1000):
            raise TimeoutError("no reply from the server")


def set_deadline(timeout_seconds):
    thread_state.deadline = time.monotonic() + timeout_seconds


def execute_statement(connection, statement, parameters=None):
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else []


def is_primary(connection):
    return not execute_statement(connection, "SELECT pg_is_in_recovery()")[0][0]


class PatroniProgram:
    """Has one method for each request type. Requests of different clients run concurrently."""

    def __init__(self):
        self.run = {}
        self.clients = {}
        self.output_lock = threading.Lock()

    def connect_to_node(self, node, timeout_seconds=ADMINISTRATION_TIMEOUT_SECONDS):
        set_deadline(timeout_seconds)
        connection = psycopg2.connect(host=node["host"], port=node["port"], user="postgres", dbname="postgres")
        connection.autocommit = True
        return connection

    def list_primaries(self):
        """Returns the nodes that accept writes. A partitioned former primary does so until Patroni demotes it."""
        def accepts_writes(node):
            try:
                with closing(self.connect_to_node(node, timeout_seconds=0.5)) as connection:
                    return is_primary(connection)
            except (psycopg2.Error, TimeoutError):
                return False
        return [node for node in self.run["nodes"] if accepts_writes(node)]

    def connect_to_primary(self, timeout_seconds, client_number=0):
        primaries = self.list_primaries()
        if not primaries:
            raise ConnectionError("no node is a primary")
        node = primaries[client_number % len(primaries)]
        connection = self.connect_to_node(node, timeout_seconds)
        return node, connection

    def format_statement(self, text):
        table_name = "isoproof_" + self.run["runId"]
        return sql.SQL(text).format(table=sql.Identifier(table_name), index=sql.Identifier(table_name + "_bucket"))

    def handle_initialize(self, request):
        self.run = request
        return {"operations": ["key-range", "secondary-index", "pause"]}

    def handle_check_ready(self, request):
        with closing(self.connect_to_node(request["node"])) as connection:
            # A replica on a diverged timeline has this status during each attempt, but receives no message.
            is_streaming = execute_statement(
                connection, "SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming' AND latest_end_lsn IS NOT NULL")
            if not is_streaming and not is_primary(connection):
                raise ConnectionError("the replica follows no primary")

    def handle_set_up(self, _request):
        with closing(self.connect_to_primary(timeout_seconds=10)[1]) as connection:
            execute_statement(connection, self.format_statement(
                "CREATE TABLE IF NOT EXISTS {table} (key bigint PRIMARY KEY, elements bigint[] NOT NULL, bucket bigint);"
                "CREATE INDEX IF NOT EXISTS {index} ON {table} (bucket, elements, key) WHERE bucket IS NOT NULL"))

    def handle_find_primaries(self, _request):
        return {"primaries": [node["name"] for node in self.list_primaries()]}

    def handle_open(self, request):
        timeout_seconds = request["timeoutMillis"] / 1000
        node, connection = self.connect_to_primary(timeout_seconds, request["client"])
        # A replica refuses this level, so a node that was demoted meanwhile serves no transaction.
        self.clients[request["client"]] = (node, connection, timeout_seconds, "SERIALIZABLE")

    def handle_open_pinned(self, request):
        timeout_seconds = request["timeoutMillis"] / 1000
        connection = self.connect_to_node(request["node"], timeout_seconds)
        self.clients[request["client"]] = (request["node"], connection, timeout_seconds, "REPEATABLE READ")
        return {"pinned": True}

    def handle_close(self, request):
        if client := self.clients.pop(request["client"], None):
            client[1].close()

    def select_rows(self, connection, condition, parameters):
        return execute_statement(
            connection, self.format_statement("SELECT key, elements FROM {table} WHERE " + condition), parameters)

    def execute_operations(self, connection, operations):
        if all(operation[0] == "read" for operation in operations):
            keys = [operation[1] for operation in operations]
            lists = dict(self.select_rows(connection, "key = ANY (%s)", [keys]))
            return [lists.get(key, []) for key in keys]
        reads = []
        for operation in operations:
            match operation:
                case ["read", *_]:
                    reads += self.execute_operations(connection, [operation])
                case ["key-range", first_key, last_key, *_]:
                    reads.append(self.select_rows(connection, "key BETWEEN %s AND %s", [first_key, last_key]))
                case ["secondary-index", _, _, bucket]:
                    reads.append(self.select_rows(connection, "bucket = %s", [bucket]))
                case ["pause", milliseconds, _]:
                    time.sleep(milliseconds / 1000)
                case ["append", key, element, *bucket]:
                    execute_statement(connection, self.format_statement(
                        "INSERT INTO {table} AS t VALUES (%s, %s, %s) "
                        "ON CONFLICT (key) DO UPDATE SET elements = t.elements || excluded.elements"),
                        [key, [element], bucket[0] if bucket else None])
        return reads

    def handle_execute(self, request):
        node, connection, timeout_seconds, isolation_level = self.clients[request["client"]]
        set_deadline(timeout_seconds)
        is_commit_sent = False
        try:
            if connection.get_transaction_status() == extensions.TRANSACTION_STATUS_INERROR:
                execute_statement(connection, "ROLLBACK")
            execute_statement(connection, "BEGIN ISOLATION LEVEL " + isolation_level)
            reads = self.execute_operations(connection, request["operations"])
            is_commit_sent = True
            execute_statement(connection, "COMMIT")
            return {"reads": reads, "node": node["name"]}
        except (psycopg2.Error, TimeoutError) as error:
            is_conflict = isinstance(error, (errors.SerializationFailure, errors.DeadlockDetected))
            return {"outcome": "indeterminate" if is_commit_sent and not is_conflict else "fail",
                    "error": type(error).__name__, "node": node["name"],
                    "conflict": is_conflict, "connected": is_conflict}

    def serve_request(self, request):
        handler = getattr(self, "handle_" + request["type"].replace("-", "_"), lambda _request: None)
        reply = {"id": request["id"], "outcome": "ok"}
        try:
            reply.update(handler(request) or {})
        except Exception as error:
            reply.update(outcome="indeterminate", error=f"{type(error).__name__}: {error}")
        with self.output_lock:
            print(json.dumps(reply), flush=True)

    def serve_requests(self):
        executor = ThreadPoolExecutor(max_workers=1000)
        for line in sys.stdin:
            executor.submit(self.serve_request, json.loads(line))
        os._exit(0)  # The end of the input ends the program, even if a request is still blocked.


if __name__ == "__main__":
    extensions.set_wait_callback(wait_for_socket)
    PatroniProgram().serve_requests()
