"""Two authors in two regions each generate a marked file from one version. It is empty, unended, long or otherwise odd, and each comes
by a land, a change to two files, HTTP or a branch. Right: the file is just what one of them made, and the other's is not lost in silence."""

from desk import *

ada = up(3, 3)
create(ada, {".ogvrules": "*.gen=whole\r\n"})
bob = agent(ada, "bob", up.nodes[1]["url"])
web = Http(f"{ROOT}/bob.key", up.nodes[1]["url"])
FEW, LONG = numbers(12), "".join(f"{n} {'x' * 60}\n" for n in range(60_000))
SHAPES = {
    "empty": ("", "a\n", "b\n"),
    "emptied": (FEW, "", FEW + "end\n"),
    "emptied second": (FEW, "top\n" + FEW, ""),
    "unended": (FEW + "last", "top\n" + FEW + "last", FEW + "last\nend"),
    "removals": (FEW, FEW.replace("<1>\n", ""), FEW.replace("<10>\n", "")),
    "appends": (FEW, FEW + "a\n", FEW + "b\n"),
    "one shared change": (FEW, "top\n" + FEW.replace("<5>", "5"), FEW.replace("<5>", "5") + "end\n"),
    "a subset": (FEW, "top\n" + FEW + "end\n", "top\n" + FEW),
    "windows": (FEW.replace("\n", "\r\n"), "a\r\n" + FEW.replace("\n", "\r\n"), FEW.replace("\n", "\r\n") + "b\r\n"),
    "long": (LONG, "top\n" + LONG, LONG + "end\n"),
}


def land(repo, path, text):
    view = repo.read(path)
    return lambda: repo.land(view.write(text), message="Generate").held


def with_another(repo, path, text):
    view = repo.read(path)
    return lambda: repo.land(view.write(text), ogv.create(path + os.urandom(4).hex(), "x\n"), message="Two").held


def http(repo, path, text):
    token = repo.latest()
    return lambda: web.land(change=[{"path": path, "at": token, "text": text}])[2]["outcome"]["held"]


def branch(repo, path, text):
    name = os.urandom(4).hex()
    repo.start_branch(name)
    repo.on(name).land(repo.on(name).read(path).write(text), message="Generate")
    return lambda: repo.latest() and (bool(repo.branch(name).needs) or repo.submit(name).held)


wrong = []
pairs = [(land, land), (with_another, with_another), (land, http), (land, branch), (branch, land), (branch, branch)]
for shape, (base, first, second) in SHAPES.items():
    for one, other in pairs:
        if shape == "long" and other is http:
            continue
        path = f"{shape}/{one.__name__}-{other.__name__}.gen"
        create(ada, {path: base}), bob.latest()
        sends = one(ada, path, first), other(bob, path, second)
        waits = [send() for send in sends]
        now = tree(ada, path)[path]
        if (waits, now) not in (([False, True], first), ([False, False], second)):
            wrong.append((path, waits, now[:30], now[-30:]))
        elif not waits[1]:
            wrong.append((path, "the first is lost in silence"))
verdict(not wrong, *wrong)
