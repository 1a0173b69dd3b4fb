"""The tutorial's client, changed to print its password in several forms, and to crash or hang after a commit."""
import itertools
import json
import os
import signal
import sys
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).parents[4] / "examples/tutorial/python"))
from redis_client import RedisProgram

FAILURE_MARKERS = {Path("crashed"): signal.SIGKILL, Path("hung"): signal.SIGSTOP}


class UnreliableProgram(RedisProgram):
    transaction_numbers = itertools.count(1)

    def handle_initialize(self, request):
        super().handle_initialize(request)
        for stream in (sys.stdout, sys.stderr):
            print(json.dumps(request), request, quote(request["password"]), sep="\n", file=stream, flush=True)

    def handle_execute(self, request):
        reply = super().handle_execute(request)
        number = next(self.transaction_numbers)
        if number == 50:
            raise RuntimeError(f"login with {self.run['password']} expired")
        for marker, failure_signal in FAILURE_MARKERS.items():
            if number == 100 and not marker.exists():
                marker.touch()
                os.kill(os.getpid(), failure_signal)
        return reply


UnreliableProgram().serve_requests()
