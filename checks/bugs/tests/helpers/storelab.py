"""Throw-away clusters of real node processes, with optional proxies between them."""

import asyncio
import contextlib
import glob
import hashlib
import http.client
import socket
import ssl
import struct
import threading
import urllib.request

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from lab import *
from signing import Caller, target

BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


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
        hosts = [(name, self.port[name], self.monitor[name]) for name in self.names]
        self.pin = cluster_plan(self.dir, hosts, "--placement", placement, binary=binary)
        self.wires = Wires(self) if proxied else None
        if start:
            self.start(*self.names)
            self.wait_ready() or unset("the cluster did not start")

    def add(self, *names):
        """`ogv cluster add`, and starts the new machines."""
        for name in names:
            self.port[name], self.monitor[name] = free_ports(2)
        put("more", host_lines((name, self.port[name], self.monitor[name]) for name in names))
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
            if node not in self.process and self.binary == OGV:
                call_disks_new(folder)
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
            new_key(name, "--url", self.url(), *options)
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
        states = lambda: [
            it.read_text() for it in Path(f"/proc/{self.process[node].pid}/task").glob("*/status")
        ]
        with contextlib.suppress(OSError):  # The fault may end a thread, or the node.
            until(lambda: not any("TracerPid:\t0\n" in state for state in states()), 30, 0.02)
        time.sleep(0.5)
        return tracer


def slowing_syncs(flag, milliseconds):
    """The variables with which a node's syncs take so much longer while `flag` exists. A tracer would stop every other call too."""
    source = f"""
        #include <sys/syscall.h>
        #include <unistd.h>
        static void nap(void) {{ if (!access("{flag}", F_OK)) usleep({milliseconds} * 1000); }}
        int fsync(int file) {{ nap(); return syscall(SYS_fsync, file); }}
        int fdatasync(int file) {{ nap(); return syscall(SYS_fdatasync, file); }}
    """
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{flag}.so", "-xc", "-"], input=source, text=True, check=True)
    return {"LD_PRELOAD": f"{flag}.so"}


def let_views_commit(folder):
    """A view that has changed is committed every 10 s. That ends with a new list of its runs, and a busy disk delays it."""
    newest = lambda data, pattern: max((it.stat().st_mtime for it in data.glob(pattern)), default=0)
    is_committed = lambda data: newest(data, "views/*/table/runs") >= newest(data, "packs/*.log")
    time.sleep(11)
    # A log also changes at a start, when its view may have nothing to commit.
    until(lambda: all(map(is_committed, Path(folder).glob("nodes/*/data"))), 15)


def flip(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)
        file.seek(offset)
        file.write(bytes([byte[0] ^ 0x55]))


class Http(Caller):
    __call__ = Caller.answer

    def __init__(self, cluster, name, node):
        """It goes past the node's proxy."""
        url = f"https://{cluster.pin}@127.0.0.1:{cluster.listen[node]}"
        super().__init__(url, f"{cluster.dir}/ca.pem", cluster.key(name))

    def draft(self, **change):
        """The signed operations of a change."""
        made = self("drafts", {"message": "edit", **change})
        "operations" in made or unset(made)
        return self.signed(made["operations"])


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
        self.owners, self.loop = {}, asyncio.new_event_loop()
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
            inode = int.from_bytes(diag.recv(4096)[84:88], sys.byteorder)
        # A search for each dial would fall behind for good, as nodes give up and dial again. A closed socket has no inode.
        if inode and f"socket:[{inode}]" not in self.owners:
            for name, process in list(self.cluster.process.items()):
                for fd in glob.glob(f"/proc/{process.pid}/fd/*"):
                    with contextlib.suppress(OSError):
                        self.owners[os.readlink(fd)] = name
        return self.owners.get(f"socket:[{inode}]", "client")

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


def small_disk(cluster, node, size="32m"):
    small_file_system(cluster.data(node), size)


class Served:
    """`ogv serve`, on a port of its own."""

    def __init__(self):
        self.dir, (self.port,) = f"{ROOT}/repo", free_ports(1)
        self.env = None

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
                env=self.env,
                stdout=log,
                stderr=log,
            )
        until(lambda: is_listening(self.port) or self.process.poll() is not None, 60, 0.02)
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


def told(answer):
    """In a word, what a post of operations was told."""
    if "error" in answer:
        return answer["error"]["code"]
    return "saved" if "outcome" not in answer else "held" if answer["outcome"]["held"] else "landed"


def grow_beside_a_full_disk(cluster):
    """Fills the small disk of west-1, unless CONTROL=1, and adds a replica group."""
    CONTROL or fill_disk(cluster, "west-1")
    cluster.add("east-3", "west-3", "north-3")
    cluster.wait_ready() or unset("the new nodes did not start")
    newcomer = Http(cluster, "ada", "east-3")
    post = {"operations": newcomer.draft(create=[{"path": "other", "text": "text\n"}])}
    "error" not in newcomer("operations", post) or unset("the new group takes no writes")
    time.sleep(2)


def judge_late_copy(meanwhile=lambda cluster: None):
    """A paused node reads a post long after another node has refused the same change for good.

    `meanwhile` runs once the change has been made again, just before the paused node wakes.
    """
    c = Cluster()
    admin = ogv.connect(c.url("west-1"))
    admin.land(ogv.create("LOG", "old\n"), ogv.create(".ogvrules", "LOG=all\n"), message="start")
    c.key("bot", "--expires", "12s")
    ends = time.time() + 12
    east, west = Http(c, "bot", "east-1"), Http(c, "bot", "west-1")
    draft = lambda at, text, message: west.draft(
        change=[{"path": "LOG", "at": at, "text": text + "bot\n"}], message=message
    )
    line = east.connect(60)
    east.request(line, target("latest", {}))
    line.getresponse().read()
    c.signal(signal.SIGSTOP, "east-1")
    time.sleep(5)  # West may refuse for good only what was signed well after east fell silent.
    post = {"operations": draft(admin.latest(), "old\n", "once")}
    east.request(line, target("operations", {}), post)
    time.sleep(max(0, ends + 1 - time.time()))
    refusal = west("operations", post).get("error") or unset("west took it")
    if CONTROL:
        c.signal(signal.SIGCONT, "east-1")
        line.getresponse().read()
    cli("key", "grant", east.public, "--name", "bot", "--expires", "8h", "--url", c.url("west-1"))
    again = post if refusal["retryable"] else {"operations": draft(admin.latest(), "old\n", "again")}
    "error" in west("operations", again) and unset("the renewed key was refused")
    meanwhile(c)
    c.signal(signal.SIGCONT, "east-1")
    with contextlib.suppress(OSError, http.client.HTTPException):
        CONTROL or say("east answers", line.getresponse().read())
    text = lambda: admin.at(admin.latest()).read("LOG").text
    until(lambda: text().count("bot") > 1, 8)
    messages = [it.message for it in admin.at(admin.latest()).log()]
    verdict(
        not {"once", "again"} <= set(messages),
        "it was told",
        refusal,
        "and LOG is",
        repr(text()),
        messages[:4],
    )


def judge_late_edit_across_a_restart(before, after):
    """An edit stalls, and all nodes restart. Those many seconds pass before and after its rival lands."""
    c = Cluster(proxied=True)
    ada, bot = c.client("ada"), Http(c, "bot", "west-1")
    ada.land(ogv.create("f", "old\n"), message="start")
    change = ada.sign(ada.read("f").write("ada\n"), message="edit")
    time.sleep(1.1)  # Of two rivals, the one that was signed in a later second wins.
    post = {"operations": bot.draft(change=[{"path": "f", "at": ada.latest(), "text": "bot\n"}])}
    c.wires.blocked |= {("west-1", "east-1"), ("west-1", "north-1")}
    "error" in bot("operations", post) or unset("west took a write")
    time.sleep(before)
    ada.send(change).held and unset("Ada's edit was held")
    time.sleep(after)
    restarted = [] if CONTROL else c.names
    c.kill(*restarted)
    c.wires.blocked.clear()
    c.start(*restarted)
    until(lambda: ada.latest() and list(ada.conflicts()), 30) or unset("the program's edit was not sealed")
    verdict(until(lambda: ada.latest() and ada.read("f").text == "ada\n", 15), ada.read("f").text)
