"""Runs start-node.sh, as a new member if the node was removed or wiped.

etcd refuses an old member without its data, and never accepts a removed one again. The node's
directory has the file 'founder' from initialize-command, and 'removed' from the heal of remove-member.
"""
import math
import os
import shutil
import sys
from pathlib import Path

from etcd_client import call_any_node, format_peer_url, remove_member, send_request, sync_directory


def parse_address(address):
    host, port = address.rsplit(":", 1)
    return {"host": host, "port": int(port)}


def replace_member(connection, peer_url):
    """Returns the value of --initial-cluster, in which each member's name is its client address."""
    remove_member(connection, peer_url)
    members = send_request(connection, "cluster/member/add", {"peerURLs": [peer_url]})["members"]
    peers = [parse_address(member["peerURLs"][0].removeprefix("http://")) for member in members]
    return ",".join(f"{peer['host']}:{peer['port'] - 1}=http://{peer['host']}:{peer['port']}" for peer in peers)


def join_cluster():
    """Returns etcd's options. The data is deleted only once the old member's removal is committed."""
    nodes = [parse_address(address) for address in os.environ["ISOPROOF_ADDRESSES"].split(",")]
    peer_url = format_peer_url(nodes[int(os.environ["ISOPROOF_INDEX"])])
    members = call_any_node(nodes, peer_url, lambda connection: replace_member(connection, peer_url), math.inf)
    Path("founder").unlink(missing_ok=True)
    if Path("data").exists():
        shutil.rmtree("data")
    Path("removed").unlink(missing_ok=True)
    sync_directory(".")
    return ["--initial-cluster", members, "--initial-cluster-state", "existing"]


if __name__ == "__main__":
    is_member = not Path("removed").exists() and (Path("founder").exists() or Path("data/member/wal").exists())
    script = Path(__file__).with_name("start-node.sh")
    os.execv(script, [script, *([] if is_member else join_cluster()), *sys.argv[1:]])
