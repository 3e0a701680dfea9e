"""A throw-away cluster. Set OGV to the binary."""

import atexit
import hashlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import warnings
from urllib.parse import urlencode, urlsplit

import ogv

OGV = os.environ.get("OGV", "ogv")
ROOT = tempfile.mkdtemp(prefix="views")
CLUSTER = f"{ROOT}/c"
os.environ["OGV_HOME"] = f"{ROOT}/home"
os.environ.pop("OGV_URL", None)
warnings.simplefilter("ignore", ogv.IncompleteWarning)


def failed_setup(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    stop()
    os._exit(2)


def stop():
    subprocess.run([OGV, "cluster", "down", CLUSTER], capture_output=True)
    shutil.rmtree(ROOT, ignore_errors=True)


sys.excepthook = failed_setup
atexit.register(stop)


def run(*args, who=None, cwd=None):
    key = ["--key", f"{ROOT}/{who}.key"] if who else []
    return subprocess.run([OGV, "--json", *args, *key], capture_output=True, text=True, cwd=cwd, timeout=100)


def cli(*args, **options):
    done = run(*args, **options)
    assert done.returncode == 0, done
    return json.loads(done.stdout or "null")


def up(*options):
    """Starts the nodes that are not running, and gives all by name."""
    is_new = not os.path.exists(CLUSTER)
    first = ["--name", "admin", *(options or ("--nodes", "1", "--regions", "1"))] if is_new else []
    nodes = cli("cluster", "up", CLUSTER, "--timeout", "60", *first)["nodes"]
    os.environ.setdefault("OGV_URL", nodes[0]["url"])
    return {node["name"]: node for node in nodes}


def kill(node):
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(0.5)


def agent(name, node=None):
    if not os.path.exists(f"{ROOT}/{name}.key"):
        cli("key", "new", f"{ROOT}/{name}.key", "--name", name, "--agent")
    return ogv.connect(node["url"] if node else os.environ["OGV_URL"], key=f"{ROOT}/{name}.key")


def get(who, call, node=None, **query):
    """One signed GET of the HTTP API."""
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    pin, address = urlsplit(node["url"] if node else os.environ["OGV_URL"]).netloc.split("@")
    trust = ssl.create_default_context(cafile=f"{CLUSTER}/ca.pem")
    trust.check_hostname = False
    with open(f"{ROOT}/{who}.key") as file:
        key = json.load(file)
    target = f"/v1/{call}?" + urlencode({name: it for name, it in query.items() if it is not None})
    body, now = hashlib.sha256(b"").hexdigest(), time.time_ns() // 10**6
    digest = hashlib.sha256(f"{pin}\nGET\n{target}\n{body}\n{now}".encode()).digest()
    signature = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key["secret"])).sign(b"ogv1 rq:" + digest)
    connection = http.client.HTTPSConnection(address, context=trust, timeout=60)
    connection.request(
        "GET", target, b"", {"Authorization": f"Ogv {key['public']}.{now}.{body}.{signature.hex()}"}
    )
    return json.load(connection.getresponse())


def watched(who, since, *options, node=None):
    """The updates that `ogv watch` prints in 3 s."""
    done = run(
        "watch",
        "--after",
        since,
        "--timeout",
        "3",
        *options,
        *(["--url", node["url"]] if node else []),
        who=who,
    )
    assert done.returncode == 0, done
    return [json.loads(line) for line in done.stdout.splitlines()]


def numbers(count):
    return "".join(f"<{n}>\n" for n in range(count))


def verdict(is_right, got):
    print(("ok: " if is_right else "FAULT: ") + str(got))
    raise SystemExit(0 if is_right else 1)
