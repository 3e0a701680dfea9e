# Input: two conversations share one MCP server. B reads a file, and then A does. B lands an `edit` with no `version`, which is optional.
# A then lands a `write` of what it read, with another line changed, and gives its own `version`.
# Wrong: B's edit was booked under A's version. So A's write says "Landed" and takes B's landed line back, with no conflict.
# Right: "a change that gives its version is made against exactly what that conversation read", so B's line stays, or A is refused.
import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile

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


import re

text = "".join(f"line {number}\n" for number in range(1, 10))
start({"a.txt": text.encode()})
mcp = Mcp()
mcp("read", path="a.txt")
version_of_a = re.search(r"version (v\w+)", mcp("read", path="a.txt"))[1]
need(
    mcp("edit", path="a.txt", old="line 2", new="B wrote this", message="B").startswith("Landed"), "B's edit"
)
print(
    mcp(
        "write",
        path="a.txt",
        content=text.replace("line 8", "A wrote this"),
        version=version_of_a,
        message="A",
    )
)
got = cli("cat", "a.txt")
print(got)
sys.exit(b"B wrote this" not in got)
