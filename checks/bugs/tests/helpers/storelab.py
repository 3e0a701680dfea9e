"""Throw-away clusters of real node processes, with optional proxies between them. Set OGV to the binary."""

import asyncio
import atexit
import glob
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
import urllib.request
import warnings

import ogv
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

OGV = os.environ.get("OGV", "ogv")
CONTROL = os.environ.get("CONTROL") == "1"
ROOT = tempfile.mkdtemp(prefix="slab")
os.environ["OGV_HOME"] = f"{ROOT}/home"
os.environ.pop("OGV_URL", None)
os.environ.pop("OGV_KEY", None)
warnings.simplefilter("ignore", ogv.IncompleteWarning)
CHILDREN, MOUNTS, BEGAN = [], [], time.time()


@atexit.register
def tidy():
    for child in CHILDREN:
        child.kill()
    for child in CHILDREN:
        child.wait()
    for mount in MOUNTS:
        subprocess.run(["umount", "-l", mount])
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


def end(status):
    sys.stdout.flush()
    tidy()
    os._exit(status)


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


def unset(why):
    print(f"could not set the scene: {why}")
    end(2)


def verdict(right, got):
    print(("ok: " if right else "FAULT: ") + str(got))
    end(0 if right else 1)


sys.excepthook = lambda *error: (traceback.print_exception(*error), end(2))
signal.signal(signal.SIGTERM, lambda *_: end(2))


def run(*args, cwd=None, limit=60, binary=None):
    """The exit status of a command, and its JSON: the answer or the error."""
    done = subprocess.run(
        [binary or OGV, "--json", *map(str, args)], capture_output=True, text=True, cwd=cwd, timeout=limit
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
    stop = time.time() + seconds
    while not (found := test()) and time.time() < stop:
        time.sleep(pause)
    return found


def spawn(*command, **options):
    CHILDREN.append(subprocess.Popen(list(map(str, command)), **options))
    return CHILDREN[-1]


def own_ports():
    """A block of ports below those that the system hands out. Listening on its first keeps other scripts out of it."""
    for first in range(29000, 32000, 200):
        with socket.socket() as guard:
            try:
                guard.bind(("127.0.0.1", first))
                guard.listen()
            except OSError:
                continue
            yield from range(first + 1, first + 200)


PORTS = own_ports()


def free_ports(count):
    return [next(PORTS) for _ in range(count)]


class Cluster:
    """Made by `ogv cluster plan`, with one `ogv node` for each machine."""

    def __init__(
        self,
        each=1,
        placement="global",
        regions=("east", "west", "north"),
        proxied=False,
        start=True,
        options=(),
        binary=None,
    ):
        self.dir, self.process, self.options, self.env, self.binary = (
            f"{ROOT}/c",
            {},
            options,
            {},
            binary or OGV,
        )
        sizes = each if isinstance(each, (list, tuple)) else [each] * len(regions)
        self.names = [f"{region}-{n + 1}" for region, size in zip(regions, sizes) for n in range(size)]
        ports = iter(free_ports(3 * len(self.names)))
        self.port = {name: next(ports) for name in self.names}
        self.monitor = {name: next(ports) for name in self.names}
        self.listen = {name: next(ports) for name in self.names} if proxied else self.port
        with open(f"{ROOT}/hosts", "w") as hosts:
            for name in self.names:
                print(
                    name,
                    name.split("-")[0],
                    f"127.0.0.1:{self.port[name]}",
                    f"127.0.0.1:{self.monitor[name]}",
                    file=hosts,
                )
        cli(
            "cluster",
            "plan",
            f"{ROOT}/hosts",
            "--out",
            self.dir,
            "--placement",
            placement,
            "--name",
            "admin",
            binary=binary,
        )
        with open(f"{self.dir}/ca.pem") as file:
            self.pin = hashlib.sha256(ssl.PEM_cert_to_DER_cert(file.read())).hexdigest()[:32]
        self.wires = Wires(self) if proxied else None
        if start:
            self.start(*self.names)
            self.wait_ready() or unset("the cluster did not start")

    def add(self, *names):
        """`ogv cluster add`, and starts the new machines."""
        ports = iter(free_ports(2 * len(names)))
        with open(f"{ROOT}/more", "w") as hosts:
            for name in names:
                self.port[name], self.monitor[name] = next(ports), next(ports)
                print(
                    name,
                    name.split("-")[0],
                    f"127.0.0.1:{self.port[name]}",
                    f"127.0.0.1:{self.monitor[name]}",
                    file=hosts,
                )
        cli("cluster", "add", self.dir, f"{ROOT}/more")
        self.names += names
        self.start(*names)

    def url(self, node="east-1"):
        return f"https://{self.pin}@127.0.0.1:{self.port[node]}"

    def data(self, node):
        return f"{self.dir}/nodes/{node}/data"

    def logs(self, node):
        """Its pack logs, the largest first."""
        return sorted(glob.glob(f"{self.data(node)}/packs/*.log"), key=os.path.getsize, reverse=True)

    def start(self, *nodes, under=()):
        for node in nodes:
            folder = f"{self.dir}/nodes/{node}"
            with open(f"{folder}/node.log", "a") as log:
                self.process[node] = spawn(
                    *under,
                    self.binary,
                    "node",
                    folder,
                    "--listen",
                    f"127.0.0.1:{self.listen[node]}",
                    *self.options,
                    stdout=log,
                    stderr=log,
                    env={**os.environ, **self.env.get(node, {})},
                )

    def kill(self, *nodes):
        for node in nodes:
            self.process[node].kill()
        for node in nodes:
            self.process[node].wait()

    def signal(self, number, *nodes):
        for node in nodes:
            self.process[node].send_signal(number)

    def page(self, node, path):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://127.0.0.1:{self.monitor[node]}/{path}", timeout=2
            ) as answer:
                return 200, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError:
            return 0, ""

    def metrics(self, node):
        rows = (
            line.rsplit(" ", 1)
            for line in self.page(node, "metrics")[1].splitlines()
            if line and line[0] != "#"
        )
        return {name.split("{")[0].removeprefix("ogv_"): float(value) for name, value in rows}

    def health(self, node):
        now = self.metrics(node)
        return (
            "down"
            if not now
            else "starting"
            if not now["serving"]
            else "recovering"
            if now["recovering"]
            else "ready"
        )

    def wait_ready(self, *nodes, seconds=40):
        return until(lambda: all(self.health(node) == "ready" for node in nodes or self.names), seconds, 0.2)

    def admin(self, command, *args):
        return run("cluster", command, self.dir, *args)

    def status(self):
        _status, answer = self.admin("status", "--timeout", "3")
        return (
            {node["name"]: node for node in answer["nodes"]}
            if isinstance(answer, dict) and "nodes" in answer
            else {}
        )

    def alarms(self):
        return {name: node["alarms"] for name, node in self.status().items() if node.get("alarms")}

    def key(self, name, *options):
        if not os.path.exists(f"{ROOT}/{name}.key"):
            cli("key", "new", f"{ROOT}/{name}.key", "--name", name, "--url", self.url(), *options)
        return f"{ROOT}/{name}.key"

    def client(self, name, node="east-1", **options):
        return ogv.connect(self.url(node), key=self.key(name), **options)

    def inject(self, node, calls, fault, *paths):
        """Has these system calls of a running node fail or stall, until the result is terminated."""
        tracer = spawn(
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-p",
            self.process[node].pid,
            f"-etrace={calls}",
            f"-einject={calls}:{fault}",
            *(f"-P{path}" for path in paths),
            stderr=subprocess.DEVNULL,
        )
        time.sleep(0.5)
        return tracer


def flip(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)
        file.seek(offset)
        file.write(bytes([byte[0] ^ 0x55]))


class Http:
    """A program that talks to one node alone, as docs/http.md says."""

    def __init__(self, cluster, name, node):
        self.pin, self.address = cluster.pin, f"127.0.0.1:{cluster.listen[node]}"
        self.tls = ssl.create_default_context(cafile=f"{cluster.dir}/ca.pem")
        self.tls.check_hostname = False
        with open(cluster.key(name)) as file:
            self.key = json.load(file)
        self.sign = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(self.key["secret"])).sign

    def __call__(self, call, body=None, wait=30, **query):
        method, data = ("POST", json.dumps(body).encode()) if body is not None else ("GET", b"")
        target, digest, now = (
            f"/v1/{call}?{urllib.parse.urlencode(query)}",
            hashlib.sha256(data).hexdigest(),
            int(time.time() * 1000),
        )
        proof = self.sign(
            b"ogv1 rq:"
            + hashlib.sha256("\n".join([self.pin, method, target, digest, str(now)]).encode()).digest()
        )
        connection = http.client.HTTPSConnection(self.address, context=self.tls, timeout=wait)
        try:
            connection.request(
                method,
                target,
                data,
                {"Authorization": f"Ogv {self.key['public']}.{now}.{digest}.{proof.hex()}"},
            )
            answer = connection.getresponse()
            text = answer.read()
            return {"raw": text} if call == "raw" and answer.status == 200 else json.loads(text)
        except (OSError, http.client.HTTPException) as cause:
            return {"error": {"code": "no answer", "message": str(cause), "retryable": True}}
        finally:
            connection.close()

    def draft(self, **change):
        """The signed operations of a change."""
        made = self("drafts", {"message": "edit", **change})
        "operations" in made or unset(made)
        for op in made["operations"]:
            op["signature"] = self.sign(b"ogv1 op:" + bytes.fromhex(op["id"])).hex()
        return made["operations"]


class Wires:
    """A TCP proxy before each node. `blocked` has pairs (from, to) whose bytes wait; `rate` limits pairs, in bytes a second."""

    def __init__(self, cluster):
        self.cluster, self.blocked, self.rate, self.delay, self.free_at, self.open, self.carried = (
            cluster,
            set(),
            {},
            {},
            {},
            set(),
            {},
        )
        self.loop = asyncio.new_event_loop()
        for node in cluster.names:
            serve = lambda reader, writer, node=node: self.serve(node, reader, writer)
            server = self.loop.run_until_complete(
                asyncio.start_server(serve, "127.0.0.1", cluster.port[node], reuse_address=True)
            )
            server.sockets[0].setsockopt(
                socket.SOL_SOCKET, socket.SO_RCVBUF, 65536
            )  # A link, and not a store.
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def caller(self, port, to):
        """Which of our nodes has the other end of a connection to a proxy."""
        ends = (
            struct.pack("!HH", port, to)
            + (socket.inet_aton("127.0.0.1") + bytes(12)) * 2
            + struct.pack("=III", 0, 2**32 - 1, 2**32 - 1)
        )
        with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 4) as diag:
            diag.send(
                struct.pack(
                    "=IHHIIBBBBI", 72, 20, 1, 0, 0, socket.AF_INET, socket.IPPROTO_TCP, 0, 0, 2**32 - 1
                )
                + ends
            )
            sockets = {f"socket:[{int.from_bytes(diag.recv(4096)[84:88], sys.byteorder)}]"}
        for name, process in list(self.cluster.process.items()):
            for fd in glob.glob(f"/proc/{process.pid}/fd/*"):
                try:
                    if os.readlink(fd) in sockets:
                        return name
                except OSError:
                    pass
        return "client"

    async def serve(self, node, reader, writer):
        source, far = self.caller(writer.get_extra_info("peername")[1], self.cluster.port[node]), None
        try:
            far_reader, far = await asyncio.open_connection("127.0.0.1", self.cluster.listen[node])
            far.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            self.open.add(entry := (source, node, writer, far))
            tasks = [
                asyncio.ensure_future(it)
                for it in (
                    self.carry((source, node), reader, far),
                    self.carry((node, source), far_reader, writer),
                )
            ]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            [task.cancel() for task in tasks]
            self.open.discard(entry)
        except OSError:
            pass
        writer.close()
        far and far.close()

    async def carry(self, pair, reader, writer):
        try:
            while data := await reader.read(16384 if pair in self.rate else 262144):
                while pair in self.blocked:
                    await asyncio.sleep(0.02)
                if rate := self.rate.get(pair):
                    now = time.monotonic()
                    self.free_at[pair] = max(self.free_at.get(pair, 0), now - 0.01) + len(data) / rate
                    await asyncio.sleep(max(0, self.free_at[pair] - now))
                self.carried[pair] = self.carried.get(pair, 0) + len(data)
                writer.write(data)
                await writer.drain()
        except OSError:
            pass

    def reset(self, node):
        for source, to, *ends in list(self.open):
            if node in (source, to) and source != "client":
                [self.loop.call_soon_threadsafe(it.transport.abort) for it in ends]


def own_mounts():
    """Starts this script again in a mount namespace of its own, so that it can give nodes small disks."""
    if not os.environ.get("SLAB_MOUNTS"):
        os.rmdir(ROOT)
        os.environ["SLAB_MOUNTS"] = "1"
        os.execvp(
            "unshare", ["unshare", "-m", *([] if os.getuid() == 0 else ["-r"]), sys.executable, *sys.argv]
        )


def small_disk(cluster, node, size="32m"):
    os.makedirs(cluster.data(node), 0o700, exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", cluster.data(node)], check=True
    )
    MOUNTS.append(cluster.data(node))


def fill_disk(cluster, node):
    with open(f"{cluster.data(node)}/ballast", "ab", buffering=0) as file:
        try:
            file.writelines(bytes(4096) for _ in range(1 << 16))
        except OSError:
            pass


class Served:
    """`ogv serve`, on a port of its own."""

    def __init__(self):
        self.dir, (self.port,) = f"{ROOT}/repo", free_ports(1)

    def start(self):
        with open(f"{ROOT}/serve.log", "a") as log:
            self.process = spawn(
                OGV,
                "serve",
                self.dir,
                "--listen",
                f"127.0.0.1:{self.port}",
                "--name",
                "admin",
                stdout=log,
                stderr=log,
            )
        until(lambda: os.path.exists(f"{self.dir}/ca.pem"), 10) or unset("it did not start")
        time.sleep(0.5)
        with open(f"{self.dir}/ca.pem") as file:
            self.url = f"https://{hashlib.sha256(ssl.PEM_cert_to_DER_cert(file.read())).hexdigest()[:32]}@127.0.0.1:{self.port}"

    def kill(self):
        self.process.kill()
        self.process.wait()

    def log(self):
        return max(glob.glob(f"{self.dir}/**/packs/*.log", recursive=True), key=os.path.getsize)

    def admin(self, command, *args):
        return run("cluster", command, self.dir, *args, "--timeout", "5")
