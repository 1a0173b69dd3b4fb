"""A client program for tests. A transaction whose first key is 1 runs the Python code in `settings`.

That code may change `reply`, or set it to None to send none. Every other read returns the program's process ID."""
import json
import os
import subprocess
import sys
import time

open_outcome = "ok"
for line in sys.stdin:
    request = json.loads(line)
    reply = {"id": request["id"], "outcome": "ok", "primaries": ["n2"]}
    if request["type"] == "initialize":
        settings = request["settings"]
        reply["operations"] = ["key-range", "secondary-index"]
    elif request["type"] == "open":
        reply["outcome"] = open_outcome
    elif request["type"] == "execute":
        reply["reads"] = [[os.getpid()] for kind, _, _ in request["operations"] if kind == "read"]
        if request["operations"][0][1] == 1:
            exec(settings)
    if reply is not None:
        print(json.dumps(reply), flush=True)
