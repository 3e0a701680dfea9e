"""What every script needs, each in one way: to start a cluster, run `ogv`, wait, and give a verdict.

The other modules build on these, for the scenes of one kind of script.
"""

import atexit
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ogv

OGV = shutil.which(os.environ.get("OGV", "ogv"))
# What earlier releases wrote. Their one key was made for them, and guards nothing.
STORED = Path(__file__).parents[1] / "stored"
CONTROL = os.environ.get("CONTROL") == "1"
ROOT = Path(tempfile.mkdtemp(prefix="case-")).resolve()
SIGNALS = ROOT / "signals"  # A queue's test and its script meet here, once this option has made it:
ALLOW_SIGNALS = f"--allow-write={SIGNALS}"
CHILDREN = []
INSIDE, DOORS = [], {}  # See `confine`.
ONE = ("--nodes", "1", "--regions", "1")

os.environ["OGV_HOME"] = str(ROOT / "home")
for name in ("OGV_URL", "OGV_KEY", "OGV_LABELS", "OGV_TIMEOUT"):
    os.environ.pop(name, None)
warnings.simplefilter("ignore", ogv.IncompleteWarning)
atexit.register(shutil.rmtree, ROOT, ignore_errors=True)


def leave(status):
    """Tidies up, and waits for no thread."""
    sys.stdout.flush()
    atexit._run_exitfuncs()
    os._exit(status)


def verdict(right, *got):
    print("right:" if right else "WRONG:", *(str(each)[:3000] for each in got))
    leave(0 if right else 1)


def unset(why):
    print(f"could not set the scene: {why}")
    leave(2)


def crashed(*error):
    traceback.print_exception(*error)
    leave(2)


sys.excepthook = crashed


def until(test, seconds, pause=0.1):
    """What `test` gives once that is true, or else at the end."""
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(pause)
    return found


def in_one_second(*signers):
    """What each of these signs, in turn and within one second of the clock. Only then does the first of equal rivals win."""
    while True:
        second, changes = int(time.time()), []
        for sign in signers:
            changes.append(sign())
            time.sleep(0.003)
        if int(time.time()) == second:
            return changes


def spawn(*command, **options):
    child = subprocess.Popen(list(map(str, command)), **options)
    atexit.register(lambda: (child.kill(), child.wait()))
    CHILDREN.append(child)
    return child


def execute(*args, binary=None, who=None, prefix=(), cwd=None, env=None, timeout=150, text=True, **more):
    """Runs `ogv` to its end, as the admin or with the key of `who`, and gives the `CompletedProcess`."""
    prefix = [*INSIDE, *prefix] if "cluster" in args[:2] else prefix
    return subprocess.run(
        list(map(str, [*prefix, binary or OGV, *args, *(["--key", ROOT / f"{who}.key"] if who else [])])),
        capture_output=True,
        errors="replace" if text else None,
        cwd=cwd or ROOT,
        env=os.environ | (env or {}),
        timeout=timeout,
        **more,
    )


def run(*args, **options):
    """The exit status of a command, and its JSON: the answer or the error."""
    done = execute("--json", *args, **options)
    for text in (done.stdout, (done.stderr.strip().splitlines() or [""])[-1]):
        try:
            return done.returncode, json.loads(text)
        except ValueError:
            pass
    return done.returncode, done.stdout + done.stderr


def cli(*args, check=True, **options):
    """The answer of a command that must succeed. Without `check` it may be an error, or else is None."""
    status, answer = run(*args, **options)
    if status and check:
        unset(f"ogv {' '.join(map(str, args))[:1000]}: {answer}")
    return None if answer == "" or (status and isinstance(answer, str)) else answer


def confine():
    """From now on, a client reaches no node but the one in its URL.

    `cluster cut` parts only the nodes. A client that finds its node slow for 50 ms asks another region, and so takes
    its work to the wrong side of the partition. So the nodes get a network of their own, with a door to each.
    A watch needs every node of its region, so give each region one node if you can.
    """
    script = "ip link set lo up && echo && exec sleep infinity"
    keeper = spawn("unshare", "--net", "sh", "-c", script, stdout=subprocess.PIPE)
    keeper.stdout.readline() or unset("the nodes got no network")
    INSIDE[:] = ["nsenter", "--target", keeper.pid, "--net"]


def behind_doors(nodes):
    """The same nodes, with URLs that work outside their network."""
    doors = {}
    for url in {node["url"] for node in nodes} - DOORS.keys():
        front, _, port = url.rpartition(":")
        door = socket.create_server(("127.0.0.1", 0))
        DOORS[url] = f"{front}:{door.getsockname()[1]}"
        doors[door.detach()] = port
    program = [sys.executable, Path(__file__).with_name("doors.py")]
    doors and spawn(*INSIDE, *program, *(f"{fd}:{port}" for fd, port in doors.items()), pass_fds=list(doors))
    return [node | {"url": DOORS[node["url"]]} for node in nodes]


def in_reach(repo):
    """What lists and checks out the files that this client can reach, also in a partition."""
    return repo if repo.complete else repo.at(repo.token)


def until_apart(*clients):
    """Waits until the nodes of these confined clients have given up on the other side of a partition."""
    until(lambda: all(it.latest() and not it.complete for it in clients), 60) or unset(
        "the cut has no effect"
    )


def until_healed(*clients):
    """Waits until these clients have all that any region has acknowledged."""
    until(lambda: all(it.latest() and it.complete for it in clients), 60) or unset("the cut did not heal")


def cluster_up(folder, *options, name="admin", **how):
    """Makes a cluster, whose admin has that name, or starts those of its nodes that are not running. Gives all nodes."""
    if not (ROOT / folder).exists():
        atexit.register(run, "cluster", "down", ROOT / folder)
        options += () if "--restore" in options or not name else ("--name", name)
    nodes = cli("cluster", "up", ROOT / folder, *options, **how)["nodes"]
    return behind_doors(nodes) if INSIDE else nodes


def restoring(name):
    """The options that start a cluster from a stored bundle, whose admin this script then is."""
    (ROOT / "home").mkdir(0o700, exist_ok=True)
    Path(shutil.copyfile(STORED / "admin.key", ROOT / "home/key.json")).chmod(0o600)
    return "--restore", STORED / f"{name}.bundle"


def unpack(name):
    """Puts a stored `repo` for `ogv serve`, its admin's `home` and the working copy `work` in `ROOT`."""
    subprocess.run(["tar", "-xzf", STORED / f"{name}.tar.gz"], cwd=ROOT, check=True)


def cluster_plan(folder, hosts, *options, **how):
    """Plans a cluster, and starts nothing. A host is a name such as `east-1`, and its ports. Gives the pin of its URLs."""
    put("hosts", host_lines(hosts))
    planned = cli("cluster", "plan", ROOT / "hosts", "--out", folder, "--name", "admin", *options, **how)
    return json.dumps(planned).split("https://")[1].split("@")[0]


def call_disks_new(*folders, data=None):
    """The step before the first start of planned nodes. `data` gives a node's data directory from its name."""
    for folder in map(Path, folders):
        cli("node", folder, "--new-disk", *(("--data", data(folder.name)) if data else ()))


def planned_folders(cluster="cluster"):
    return (ROOT / cluster / "nodes").iterdir()


def create_apart(repo, files):
    """Lands each file by itself, since files that are created together share a node. Gives a token with them all."""
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda path: repo.land(ogv.create(path, files[path]), message="start"), files))
    return repo.token


def clear_memory(data):
    """What a reboot does to the machine of a stopped node, which has this data directory."""
    for note in Path("/dev/shm").glob("ogv-*/*/data"):
        with contextlib.suppress(FileNotFoundError):
            note.read_text() == os.path.realpath(data) and shutil.rmtree(note.parent)


def host_lines(hosts):
    row = lambda name, *ports: [name, name.split("-")[0], *(f"127.0.0.1:{port}" for port in ports)]
    return "".join(" ".join(row(*host)) + "\n" for host in hosts)


def signal_nodes(number, *nodes):
    """Signals nodes that `cluster_up` gave. A pause has begun in every thread when this returns."""

    def is_paused(node):
        with contextlib.suppress(OSError):  # A thread may end.
            return all(") T " in it.read_text() for it in Path(f"/proc/{node['pid']}/task").glob("*/stat"))

    for node in nodes:
        os.kill(node["pid"], number)
    if number == signal.SIGSTOP:
        until(lambda: all(map(is_paused, nodes)), 60, 0.001) or unset("a node did not pause")


def kill_nodes(*nodes):
    """Kills nodes that `cluster_up` gave, and waits until they have let go of their ports and files."""

    def is_gone(node):
        try:
            threads = list(Path(f"/proc/{node['pid']}/task").iterdir())
            return len(threads) == 1 and ") Z " in (threads[0] / "stat").read_text()
        except OSError:
            return True

    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    until(lambda: all(map(is_gone, nodes)), 60, 0.02) or unset("a killed node did not end")


def health(folder):
    """What `cluster status` says of each node, by name. Empty if none answers."""
    nodes = (cli("cluster", "status", folder, check=False) or {}).get("nodes", [])
    return {node["name"]: node for node in nodes}


def becomes_ready(folder, seconds):
    is_ready = lambda: {node["health"] for node in health(folder).values()} == {"ready"}
    return until(is_ready, seconds, 0.2)


def let_seats_meet():
    """A seat votes on layouts only once it has heard from all its group, which `ready` does not show. A try takes up to 3.25 s."""
    time.sleep(4)


def own_ports():
    """Ports below those that the system and `cluster up` hand out. Listening on a block's first keeps other scripts out of it."""
    for first in range(5000, 7000, 200):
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


def is_listening(port):
    with socket.socket() as caller:
        return caller.connect_ex(("127.0.0.1", port)) == 0


def address():
    return f"127.0.0.1:{next(PORTS)}"


def new_key(name, *options, **how):
    """Grants a key, and gives its file."""
    cli("key", "new", ROOT / f"{name}.key", "--name", name, *options, **how)
    return ROOT / f"{name}.key"


def renew_key(name, *options):
    """Grants the key that `new_key` made another 8 hours."""
    public = json.loads((ROOT / f"{name}.key").read_text())["public"]
    cli("key", "grant", public, "--name", name, "--expires", "8h", *options)


def put(path, content):
    """Writes text or bytes to a file, whose path may start from `ROOT`."""
    (ROOT / path).parent.mkdir(parents=True, exist_ok=True)
    (ROOT / path).write_bytes(content.encode() if isinstance(content, str) else content)


def numbers(count):
    return "".join(f"<{n}>\n" for n in range(count))


def git(repo, *args):
    command = ["git", "-C", repo, "-c", "user.name=Gil", "-c", "user.email=gil@example.org", *args]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout.strip()


def small_file_system(folder, size):
    """The driver gives each script its own mounts."""
    os.makedirs(folder, 0o700, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", folder], check=True)
    atexit.register(subprocess.run, ["umount", "-l", folder])


def fill_disk(cluster, *nodes):
    """Their data must be on a small file system."""
    for node in nodes:
        with open(f"{cluster.data(node)}/ballast", "ab", buffering=0) as file:
            try:
                file.writelines(bytes(4096) for _ in range(1 << 16))
            except OSError:
                pass
