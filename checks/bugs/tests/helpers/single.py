"""Throw-away repositories."""

import socket

from lab import *
from signing import Caller, target

os.environ.update(HOME=str(ROOT), GIT_CONFIG_NOSYSTEM="1")
os.environ.setdefault("TOKIO_WORKER_THREADS", "2")
os.environ.pop("XDG_CONFIG_HOME", None)


run, key = execute, new_key


def start(command, **more):
    return spawn(*command, stdin=subprocess.DEVNULL, **more)


def serve(name="repo", *options, port=None, before=(), default=True, **more):
    """Gives the process, which has the `url`."""
    more.setdefault("stderr", open(ROOT / f"{name}.log", "a"))
    listen = f"127.0.0.1:{port or free_ports(1)[0]}"
    new = [] if (ROOT / name).exists() else ["--name", "admin"]
    process = start(
        [*before, OGV, "--json", "serve", ROOT / name, "--listen", listen, *new, *options],
        stdout=subprocess.PIPE,
        **more,
    )
    process.url = json.loads(process.stdout.readline())["url"]
    if default:
        os.environ["OGV_URL"] = process.url
    return process


def plan(regions=("east", "west", "north"), *options):
    """Plans one node in each region, and gives (folder, port, url) for each."""
    hosts = [(f"{region}-1", *free_ports(1)) for region in regions]
    pin = cluster_plan(ROOT / "cluster", hosts, *options)
    call_disks_new(*planned_folders())
    return [(ROOT / "cluster/nodes" / name, port, f"https://{pin}@127.0.0.1:{port}") for name, port in hosts]


def node(folder, *options, **more):
    log = open(ROOT / f"{folder.name}.log", "a")
    return start([OGV, "node", folder, *options], **{"stdout": log, "stderr": log, **more})


def ready():
    return becomes_ready(ROOT / "cluster", 40)


def write(top, files):
    for path, content in files.items():
        put(top / path, content)


def fill(files):
    write(ROOT / "seed", files)
    cli("import", ROOT / "seed")


def clone(name, *options):
    cli("clone", os.environ["OGV_URL"], ROOT / name, *options)
    return ROOT / name


class Http(Caller):
    def __init__(self, url, key_file=None, ca=None):
        super().__init__(url, ca or ROOT / "repo/ca.pem", key_file or ROOT / "home/key.json")

    call = Caller.ask

    def land(self, wish):
        status, draft = self.call("/v1/drafts", wish)
        if status != 200 or not draft["operations"]:
            return status, draft
        return self.call("/v1/operations", {"operations": self.signed(draft["operations"]), "outcome": True})


def authors_after_a_merge_restores(deleted):
    """Imports a Git history in which Mo's merge brings back so many of Ada's 50,000 lines."""
    serve()
    repo, G = ogv.connect(), ROOT / "g"
    git(ROOT, "init", "-q", "-b", "main", G)
    lines = [f"{n:099}\n" for n in range(50_000)]


    def commit(name, lines):
        write(G, {"f": "".join(lines)}), git(G, "add", "-A")
        git(G, "commit", "-qm", name, "--author", f"{name} <a@example.org>")


    commit("Ada", lines)
    git(G, "switch", "-qc", "topic"), commit("Bob", [*lines, "bob\n"])
    git(G, "switch", "-q", "main"), commit("Cy", lines[deleted:])
    git(G, "merge", "-q", "--no-commit", "topic"), commit("Mo", [*lines, "bob\n"])
    cli("git", "import", G), repo.latest()
    return {it.author for it in repo.blame("f")}


def packs_after_rounds(rounds):
    """How many packs `m.git` has, once a mirror has exported so many edits of `a` one by one."""
    mirror = start([OGV, "--json", "git", "export", ROOT / "m.git", "--follow"], stdout=subprocess.PIPE)
    mirror.stdout.readline() or unset("the mirror did not start")
    ada = ogv.connect(key=key("ada"))
    for n in range(rounds):
        ada.land(ada.read("a").append(f"{n}\n"), message="Add")
        mirror.stdout.readline() or unset("the mirror ended")
    return len(list((ROOT / "m.git/objects/pack").glob("*.pack")))
