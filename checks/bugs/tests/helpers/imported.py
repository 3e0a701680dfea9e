"""One node with some files imported, for scripts that look at the bytes which commands print."""

from desk import Mcp
from lab import *


def need(holds, what):
    holds or unset(what)


def cli(*args):
    done = subprocess.run([OGV, *args], capture_output=True, cwd=ROOT)
    need(done.returncode == 0, done)
    return done.stdout


def start(files):
    atexit.register(run, "cluster", "down", "c")
    os.environ["OGV_URL"] = run("cluster", "up", "c", "--nodes", "1", "--regions", "1")[1]["nodes"][0]["url"]
    (ROOT / "base").mkdir()
    for path, data in files.items():
        (ROOT / "base" / path).write_bytes(data)
    cli("import", "base")
