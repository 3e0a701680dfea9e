#!/usr/bin/env python3
"""What a client's own connection costs a node: connections.py OGV [COUNT]

Opens COUNT connections to one new node, and sends a small message on each. Prints the node's processor time and
memory for one of them.
"""

import json
import os
import resource
import socket
import ssl
import subprocess
import sys
import tempfile
from pathlib import Path


def usage(pid: int) -> tuple[float, int]:
    """Seconds of processor time, and resident bytes."""
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(
        fields[21]
    ) * resource.getpagesize()


def connect(context: ssl.SSLContext, address: str) -> ssl.SSLSocket:
    host, port = address.rsplit(":", 1)
    plain = socket.create_connection((host, int(port)))
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    secure = context.wrap_socket(plain, server_hostname=host)
    # Call number 1, which is malformed, so it is answered without a key.
    secure.sendall((9).to_bytes(4, "little") + (1).to_bytes(8, "little") + b"\x7f")
    assert secure.recv(4096)
    return secure


def main(ogv: str, count: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as root:
        os.environ["OGV_HOME"], cluster = f"{root}/home", f"{root}/cluster"
        node = json.loads(subprocess.check_output([ogv, "cluster", "up", cluster, "--nodes=1", "--json"]))[
            "nodes"
        ][0]
        try:
            context = ssl.create_default_context(cafile=f"{cluster}/ca.pem")
            context.set_alpn_protocols(["ogv/0.7"])
            before = usage(node["pid"])
            # A node closes a connection that proves no key within ten seconds.
            connections = [connect(context, node["url"].rsplit("@", 1)[1]) for _ in range(count)]
            seconds, size = ((new - old) / len(connections) for old, new in zip(before, usage(node["pid"])))
            print(f"{seconds * 1e6:.0f} us to open, {size / 1000:.1f} KB to keep")
        finally:
            subprocess.run([ogv, "cluster", "down", cluster], check=True, capture_output=True)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 2000)
