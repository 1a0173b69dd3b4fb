"""A Redis client program for Isoproof's external plugin. docs/tutorial.md explains it."""
import json
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry


def decode_result(kind, result):
    """Returns what a read saw, or None for an append. Corrupt data is passed on, because it is an anomaly."""
    if isinstance(result, Exception):
        if kind == "read" and str(result).startswith("WRONGTYPE"):  # A Redis error starts with its code.
            return "the key holds no list"
        raise result
    if kind == "append":
        return None
    return [int(element) if element.isdigit() else repr(element) for element in result]


class RedisProgram:
    """Has one method for each request type. Requests of different clients run concurrently."""

    def __init__(self):
        self.run = {}
        self.clients = {}
        self.output_lock = threading.Lock()

    def connect_to_node(self, node, timeout_seconds=2):
        # A retry would run a transaction that has already committed a second time.
        connection = redis.Redis(node["host"], node["port"], password=self.run["password"],
                                 socket_timeout=timeout_seconds, retry=Retry(NoBackoff(), 0))
        connection.ping()
        return connection

    def format_key(self, key):
        return f"{self.run['runId']}:{key}"

    def handle_initialize(self, request):
        self.run = request

    def handle_check_ready(self, request):
        self.connect_to_node(request["node"]).connection_pool.disconnect()

    def handle_open(self, request):
        self.clients[request["client"]] = self.connect_to_node(request["node"], request["timeoutMillis"] / 1000)

    def handle_open_pinned(self, request):
        self.handle_open(request)  # The driver never redirects, so the node itself answers each read.
        return {"pinned": True}

    def handle_close(self, request):
        self.clients.pop(request["client"]).connection_pool.disconnect()

    def handle_execute(self, request):
        operations = request["operations"]
        transaction = self.clients[request["client"]].pipeline(transaction=True)
        for kind, key, element in operations:
            if kind == "append":
                transaction.rpush(self.format_key(key), element)
            else:
                transaction.lrange(self.format_key(key), 0, -1)
        try:
            results = transaction.execute(raise_on_error=False)
        except (redis.ReadOnlyError, redis.BusyLoadingError) as error:
            # Redis rejected the commands. Any other error, a timeout above all, may follow the commit.
            return {"outcome": "fail", "error": type(error).__name__}
        values = [decode_result(kind, result) for (kind, _, _), result in zip(operations, results)]
        return {"reads": [value for value in values if value is not None]}

    def handle_tear_down(self, _request):
        connection = self.connect_to_node(self.run["nodes"][0])
        for key in connection.scan_iter(self.format_key("*"), count=1000):
            connection.unlink(key)

    def serve_request(self, request):
        # Redis needs nothing for the other request types, so they succeed.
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
    RedisProgram().serve_requests()
