"""A throw-away repository for one script."""

import desk
from lab import *


def up(*options):
    nodes = cluster_up("c", *(options or ONE))
    os.environ["OGV_URL"] = nodes[0]["url"]
    return nodes


class Who:
    """A client that always sees everyone's acknowledged work."""

    def __init__(self, name, url=None):
        self.name, self.repo = name, ogv.connect(url or os.environ["OGV_URL"], key=new_key(name, "--agent"))

    def __getattr__(self, call):
        time.sleep(0.003)
        self.repo.latest()
        return getattr(self.repo, call)

    def do(self, *edits):
        time.sleep(0.003)
        return self.repo.land(*edits, message="edit")


def show(who, under, title=""):
    files = {
        e.path: [f"{x.text.strip()}({x.author})" for x in who.blame(e.path)]
        for e in who.ls()
        if e.path.startswith(under)
    }
    conflicts = [
        (c.kind, [(x.author, x.in_tree, x.proposes, [s.text for s in x.sides]) for x in c.contenders])
        for c in who.conflicts()
        if c.path.startswith(under)
    ]
    print(f"{title}: files {files}; open conflicts {conflicts}")
    return files, conflicts


def start(files, *people):
    """A repository with those files, and a key and a working copy for each person."""
    up()
    for path, text in files.items():
        put(f"base/{path}", text)
    cli("import", f"{ROOT}/base")
    for name in people:
        new_key(name)
        cli("clone", os.environ["OGV_URL"], f"{ROOT}/{name}", who=name)


def at(name, *args, check=True):
    return cli(*args, cwd=f"{ROOT}/{name}", check=check)


def change(name, path, old, new):
    with open(f"{ROOT}/{name}/{path}") as file:
        put(f"{name}/{path}", file.read().replace(old, new))


def tree():
    return {file["path"]: cli("cat", file["path"])["text"] for file in cli("ls")["files"]}


def conflicts():
    return cli("conflicts")["conflicts"]


class Mcp(desk.Mcp):
    def __call__(self, tool, **arguments):
        return str(self.ask("tools/call", name=tool, arguments=arguments))
