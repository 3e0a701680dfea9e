"""One node with some files imported, for scripts that look at the bytes which commands print."""

from desk import Mcp
from lab import *


def need(holds, what):
    holds or unset(what)


def cli(*args):
    done = execute(*args, text=False)
    need(done.returncode == 0, done)
    return done.stdout


def start(files):
    os.environ["OGV_URL"] = cluster_up("c", *ONE, name=None)[0]["url"]
    (ROOT / "base").mkdir()
    for path, data in files.items():
        (ROOT / "base" / path).write_bytes(data)
    cli("import", "base")
