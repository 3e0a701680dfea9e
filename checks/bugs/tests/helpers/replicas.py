"""Throw-away clusters of real node processes. Set OGV to the binary."""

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
import traceback
import urllib.parse
import warnings

import ogv
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

OGV = os.environ.get("OGV", "ogv")
CONTROL = os.environ.get("CONTROL") == "1"
ROOT = tempfile.mkdtemp(prefix="lab")
os.environ["OGV_HOME"] = f"{ROOT}/home"
for name in ("OGV_URL", "OGV_KEY"):
    os.environ.pop(name, None)
warnings.simplefilter("ignore", ogv.IncompleteWarning)
CLUSTERS, CHILDREN, OWNER = [], [], os.getpid()


@atexit.register
def tidy():
    if os.getpid() != OWNER:
        return
    for child in CHILDREN:
        child.kill()
        child.wait()
    for cluster in CLUSTERS:
        run("cluster", "down", cluster.dir)
    shutil.rmtree(ROOT, ignore_errors=True)


def unset(why):
    print(f"could not set the scene: {why}")
    raise SystemExit(2)


def on_error(*error):
    traceback.print_exception(*error)
    tidy()
    os._exit(2)


sys.excepthook = on_error


def verdict(right, got):
    print(("ok: " if right else "FAULT: ") + str(got))
    raise SystemExit(0 if right else 1)


def run(*args, binary=None, cwd=None, env=None, timeout=150):
    """The exit status of a command, and its JSON: the answer or the error."""
    done = subprocess.run(
        [binary or OGV, "--json", *map(str, args)],
        capture_output=True,
        text=True,
        errors="replace",
        cwd=cwd,
        timeout=timeout,
        env={**os.environ, **(env or {})},
    )
    for text in (done.stdout, (done.stderr.strip().splitlines() or [""])[-1]):
        try:
            return done.returncode, json.loads(text)
        except ValueError:
            pass
    return done.returncode, done.stdout + done.stderr


def cli(*args, **options):
    status, answer = run(*args, **options)
    if status:
        unset(f"ogv {' '.join(map(str, args))}: {answer}")
    return answer


def until(test, seconds, pause=0.1):
    end = time.time() + seconds
    while not (found := test()) and time.time() < end:
        time.sleep(pause)
    return found


class Cluster:
    def __init__(self, *options, name="c", binary=None, env=None):
        self.dir = f"{ROOT}/{name}"
        CLUSTERS.append(self)
        options = options or ("--nodes", "1", "--regions", "1")
        self.up(*options, *([] if "--restore" in options else ["--name", "admin"]), binary=binary, env=env)

    def up(self, *options, binary=None, env=None):
        self.nodes = {
            node["name"]: node
            for node in cli("cluster", "up", self.dir, "--timeout", "60", *options, binary=binary, env=env)[
                "nodes"
            ]
        }

    def url(self, node="east-1"):
        return self.nodes[node]["url"]

    def data(self, node):
        return f"{self.dir}/nodes/{node}/data"

    def signal(self, number, *nodes):
        for node in nodes:
            os.kill(self.nodes[node]["pid"], number)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        time.sleep(0.3)

    def admin(self, command, *args):
        return run("cluster", command, self.dir, *args)

    def key(self, name, binary=None):
        if not os.path.exists(f"{ROOT}/{name}.key"):
            cli("key", "new", f"{ROOT}/{name}.key", "--name", name, "--url", self.url(), binary=binary)
        return f"{ROOT}/{name}.key"

    def client(self, name, node="east-1", **options):
        return ogv.connect(self.url(node), key=self.key(name), **options)

    def http(self, name, node="east-1"):
        return Http(self.dir, self.url(node), self.key(name))


class Http:
    """A program that talks to one node alone, as docs/http.md says."""

    def __init__(self, folder, url, key):
        self.pin, self.address = urllib.parse.urlsplit(url).netloc.split("@")
        self.tls = ssl.create_default_context(cafile=f"{folder}/ca.pem")
        self.tls.check_hostname, self.connection = False, None
        with open(key) as file:
            self.key = json.load(file)
        self.sign = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(self.key["secret"])).sign

    def __call__(self, call, body=None, wait=30, **query):
        method, data = ("POST", json.dumps(body).encode()) if body is not None else ("GET", b"")
        query = {name: it for name, it in query.items() if it is not None}
        target, digest, now = (
            f"/v1/{call}?{urllib.parse.urlencode(query)}",
            hashlib.sha256(data).hexdigest(),
            int(time.time() * 1000),
        )
        proof = self.sign(
            b"ogv1 rq:"
            + hashlib.sha256("\n".join([self.pin, method, target, digest, str(now)]).encode()).digest()
        )
        self.connection = self.connection or http.client.HTTPSConnection(
            self.address, context=self.tls, timeout=wait
        )
        try:
            self.connection.request(
                method,
                target,
                data,
                {"Authorization": f"Ogv {self.key['public']}.{now}.{digest}.{proof.hex()}"},
            )
            return json.load(self.connection.getresponse())
        except (OSError, ValueError, http.client.HTTPException) as cause:
            self.connection.close()
            self.connection = None
            return {"error": {"code": "no answer", "message": str(cause), "retryable": True}}
