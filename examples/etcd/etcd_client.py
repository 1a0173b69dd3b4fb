"""An etcd client program for Isoproof's external plugin. It uses etcd's JSON gateway.

Each element of a list is a key of its own, RUN/LIST/ELEMENT, so a transaction is one etcd
transaction of puts and range reads. A list's order is that of the puts' revisions, and within one
revision that of their values, which are their indexes in the transaction.
"""
import json
import os
import random
import sys
import threading
import time
from base64 import b64decode, b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from pathlib import Path

ADMINISTRATION_TIMEOUT_SECONDS = 1
MEMBERSHIP_TIMEOUT_SECONDS = 3
FAULT_TIMEOUT_SECONDS = 20


def encode_text(text):
    return b64encode(text.encode()).decode()


def connect_to_node(node, timeout_seconds=ADMINISTRATION_TIMEOUT_SECONDS):
    connection = HTTPConnection(node["host"], node["port"], timeout=timeout_seconds)
    connection.connect()
    return connection


def send_request(connection, path, body):
    connection.request("POST", "/v3/" + path, json.dumps(body).encode())
    response = connection.getresponse()
    reply = json.load(response)
    if response.status != 200:
        raise HTTPException(reply["message"])
    return reply


def is_leader(node):
    try:
        with closing(connect_to_node(node)) as connection:
            status = send_request(connection, "maintenance/status", {})
            return status.get("leader") == status["header"]["member_id"]
    except (OSError, HTTPException):
        return False


def format_peer_url(node):
    return f"http://{node['host']}:{node['port'] + 1}"


def call_any_node(nodes, excluded_url, function, deadline_seconds):
    """Returns the result of function for the first connection on which it succeeds."""
    while True:
        node = random.choice([node for node in nodes if format_peer_url(node) != excluded_url])
        try:
            with closing(connect_to_node(node, MEMBERSHIP_TIMEOUT_SECONDS)) as connection:
                return function(connection)
        except (OSError, HTTPException):
            if time.monotonic() > deadline_seconds:
                raise
            time.sleep(0.2)


def remove_member(connection, peer_url):
    """Removes the member with peer_url, if there is one."""
    # The list of members is a local read, so a linearizable read brings the node up to date first.
    send_request(connection, "kv/range", {"key": encode_text("members")})
    for member in send_request(connection, "cluster/member/list", {})["members"]:
        if peer_url in member["peerURLs"]:
            send_request(connection, "cluster/member/remove", {"ID": member["ID"]})


def sync_directory(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def decode_list(range_response):
    entries = sorted(range_response.get("kvs", []),
                     key=lambda entry: (int(entry["mod_revision"]), int(b64decode(entry["value"]))))
    return [int(b64decode(entry["key"]).rsplit(b"/", 1)[1]) for entry in entries]


class EtcdProgram:
    """Has one method for each request type. Requests of different clients run concurrently."""

    def __init__(self):
        self.run = {}
        self.clients = {}
        self.output_lock = threading.Lock()

    def handle_initialize(self, request):
        self.run = request

    def handle_check_ready(self, request):
        with closing(connect_to_node(request["node"])) as connection:
            send_request(connection, "kv/range", {"key": encode_text(self.run["runId"])})

    def handle_find_primaries(self, _request):
        return {"primaries": [node["name"] for node in self.run["nodes"] if is_leader(node)]}

    def handle_open(self, request, is_pinned=False):
        connection = connect_to_node(request["node"], request["timeoutMillis"] / 1000)
        self.clients[request["client"]] = (connection, is_pinned)

    def handle_open_pinned(self, request):
        self.handle_open(request, is_pinned=True)
        return {"pinned": True}

    def handle_close(self, request):
        if client := self.clients.pop(request["client"], None):
            client[0].close()

    def encode_operation(self, index, operation, is_pinned):
        kind, key, element = operation
        prefix = f"{self.run['runId']}/{key}"
        if kind == "append":
            return {"request_put": {"key": encode_text(f"{prefix}/{element}"), "value": encode_text(str(index))}}
        # '0' is the character after '/'. In etcd's terms, a serializable read is one of the member's own copy.
        return {"request_range": {
            "key": encode_text(prefix + "/"), "range_end": encode_text(prefix + "0"), "serializable": is_pinned}}

    def handle_execute(self, request):
        connection, is_pinned = self.clients[request["client"]]
        operations = [self.encode_operation(index, operation, is_pinned)
                      for index, operation in enumerate(request["operations"])]
        responses = send_request(connection, "kv/txn", {"success": operations})["responses"]
        return {"reads": [decode_list(response["response_range"])
                          for response in responses if "response_range" in response]}

    def handle_apply_fault(self, request):
        if request["kind"] == "remove-member":
            peer_url = format_peer_url(request["node"])
            call_any_node(self.run["nodes"], peer_url, lambda connection: remove_member(connection, peer_url),
                          time.monotonic() + FAULT_TIMEOUT_SECONDS)
            return {"evidence": f"no member has the URL {peer_url}"}
        with closing(connect_to_node(request["node"], FAULT_TIMEOUT_SECONDS)) as connection:
            header = send_request(connection, "maintenance/status", {})["header"]
            if request["kind"] == "compact":
                send_request(connection, "kv/compaction", {"revision": header["revision"], "physical": True})
                send_request(connection, "maintenance/defragment", {})
                return {"evidence": f"compacted up to revision {header['revision']}, and defragmented"}
            members = send_request(connection, "cluster/member/list", {})["members"]
            successor = random.choice([member for member in members if member["ID"] != header["member_id"]])
            send_request(connection, "maintenance/transfer-leadership", {"targetID": successor["ID"]})
            return {"evidence": f"{successor['name']} is the leader"}

    def handle_heal_fault(self, request):
        if request["kind"] == "remove-member":
            Path(request["directory"], "removed").touch()
            sync_directory(request["directory"])
            return {"evidence": "its next start joins as a new member"}
        return {"evidence": "nothing must be undone"}

    def serve_request(self, request):
        handler = getattr(self, "handle_" + request["type"].replace("-", "_"), lambda _request: None)
        reply = {"id": request["id"], "outcome": "ok"}
        try:
            reply.update(handler(request) or {})
        except Exception as error:
            reply.update(outcome="indeterminate", error=f"{type(error).__name__}: {error}", connected=False)
        with self.output_lock:
            print(json.dumps(reply), flush=True)

    def serve_requests(self):
        executor = ThreadPoolExecutor(max_workers=1000)
        for line in sys.stdin:
            executor.submit(self.serve_request, json.loads(line))
        os._exit(0)  # The end of the input ends the program, even if a request is still blocked.


if __name__ == "__main__":
    EtcdProgram().serve_requests()
