# Input: over MCP, `search` with `word` finds `count` just after a byte-order mark, between curly quotes and before an ellipsis. The model
# renames it with `all` and `word`.
# Wrong: "Landed", with no remark, but those places keep the old name. So the Python file no longer runs.
# Right: every place that the search found is renamed, and no part of a longer word.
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


files = {
    "a.py": "\ufeffcount = 1\nprint(count)\n",
    "b.md": "Set \u201ccount\u201d, or count\u2026\nThe count, and \u00e9count.\n",
}
start({path: text.encode() for path, text in files.items()})
mcp = Mcp()
need("count = 1" in mcp("search", pattern="count", word=True), "search")
print(
    mcp(
        "land",
        changes=[{"path": path, "old": "count", "new": "total", "all": True, "word": True} for path in files],
        message="Rename",
    )
)
got = [cli("cat", path).decode() for path in files]
print(ascii(got))
sys.exit(
    got != [text.replace("count", "total").replace("\u00e9total", "\u00e9count") for text in files.values()]
)
