# Input: over MCP, the edit `x = 1` -> `x = 2` is saved, and the host's cancellation crosses its answer. The model reads the file, changes it
# back, reads again, and later makes the edit `x = 1` -> `x = 2` anew.
# Wrong: the new call is taken for a repeat of the cancelled one. It answers "Landed" with the old id, and the file keeps `x = 1`.
# Right: the file has `x = 2`, or the answer is not "Landed".
import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

OGV, T = os.environ.get("OGV", "ogv"), tempfile.mkdtemp()
os.environ["OGV_HOME"] = f"{T}/home"
os.environ.pop("OGV_KEY", None)
atexit.register(
    lambda: (subprocess.run([OGV, "cluster", "down", f"{T}/c"], capture_output=True), shutil.rmtree(T))
)


def need(holds, what):
    if not holds:
        print("could not set the scene:", what)
        sys.exit(2)


def cli(*args):
    done = subprocess.run([OGV, *args], capture_output=True, cwd=T)
    need(done.returncode == 0, done)
    return done.stdout


def start(files):
    os.environ["OGV_URL"] = json.loads(
        cli("cluster", "up", f"{T}/c", "--nodes", "1", "--regions", "1", "--json")
    )["nodes"][0]["url"]
    os.mkdir(f"{T}/base")
    for path, data in files.items():
        with open(f"{T}/base/{path}", "wb") as file:
            file.write(data)
    cli("import", f"{T}/base")


class Mcp:
    def __init__(self):
        self.process, self.id = (
            subprocess.Popen([OGV, "mcp"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True),
            0,
        )
        atexit.register(self.process.kill)
        self.ask(
            "initialize",
            protocolVersion="2025-06-18",
            capabilities={},
            clientInfo={"name": "case", "version": "1"},
        )
        self.tell(method="notifications/initialized")

    def tell(self, **message):
        print(json.dumps({"jsonrpc": "2.0", **message}), file=self.process.stdin, flush=True)

    def ask(self, method, **params):
        self.id += 1
        self.tell(id=self.id, method=method, params=params)
        return json.loads(self.process.stdout.readline())

    def __call__(self, tool, **arguments):
        return self.ask("tools/call", name=tool, arguments=arguments)["result"]["content"][0]["text"]


start({"limits.toml": b"x = 1\n"})
mcp = Mcp()


def edit(old, new, message):
    mcp("read", path="limits.toml")
    return mcp("edit", path="limits.toml", old=old, new=new, message=message)


need(edit("x = 1", "x = 2", "Raise it").startswith("Landed"), "first edit")
mcp.tell(method="notifications/cancelled", params={"requestId": mcp.id})
time.sleep(1)
need(edit("x = 2", "x = 1", "Lower it").startswith("Landed"), "second edit")
answer, text = edit("x = 1", "x = 2", "Raise it after all"), cli("cat", "limits.toml")
print(f"answer {answer!r}; file {text!r}")
sys.exit(answer.startswith("Landed") and text != b"x = 2\n")
