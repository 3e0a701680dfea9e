"""On a branch, a change to several files meets a rival in one, and Ada drops it there. The rival is main's or the branch's,
and has changed the file, deleted it, or taken its path. She then submits.

Wrong: main gets the rest of the change, and she has not asked for that.
Right: all of it goes, or the drop is refused, and each way out that it names works. If the tree has the dropped edit anyway,
the rest stays."""

from desk import *

ada = up()
bob, got = agent(ada, "bob"), {}


def scene(name, on_main, rival, own=lambda a: [a.write("bob\n")]):
    """Gives Ada's side of the branch, and the id of Bob's change, which also writes `b`."""
    create(ada, {f"{name}/{it}": "old\n" for it in "abc"})
    hers = ada.on(ada.start_branch(name).name)
    bob.latest()
    his, other = bob.on(name), ada if on_main else hers
    a, b = his.read_many([f"{name}/a", f"{name}/b"])
    # His first work makes the change rank after hers.
    changes = [his.sign(*it, message="His") for it in ([ogv.create(f"of-{name}", "")], [*own(a), b.write("bob\n")])]
    on_main and [*map(his.send, changes)]
    other.land(*rival(other.read(f"{name}/a")), message="Hers")
    _, landed = map(his.send, changes)
    need(hers.latest() and hers.conflicts(), f"{name} has no conflict")
    return hers, landed.op


def refusal(hers, **choice):
    before = tree(hers), len(hers.conflicts())
    try:
        hers.decide(hers.conflicts()[0], **choice)
    except ogv.Error as error:
        return error.code == "ambiguous" and before == (tree(hers), len(hers.conflicts()))


def has_b(name):
    ada.submit(name)
    return tree(ada)[f"{name}/b"] == "bob\n"


beside = lambda file, name: f"{file.path.split('/')[0]}/{name}"
RIVALS = {
    "edit": (lambda a: [a.write("ada\n")], lambda a: [a.write("bob\n")], "a"),
    "delete": (lambda a: [a.delete()], lambda a: [a.write("bob\n")], "a"),
    "new": (lambda a: [ogv.create(beside(a, "n"), "ada\n")], lambda a: [ogv.create(beside(a, "n"), "bob\n")], "n"),
    "moved": (lambda a: [ogv.create(beside(a, "n"), "ada\n")], lambda a: [a.move(beside(a, "n"))], "n"),
}
for kind, (rival, own, file) in RIVALS.items():
    for way in "all", "part":
        name = f"{kind}-{way}"
        hers, op = scene(name, True, rival, own)
        got[name] = refusal(hers, drop=True)
        hers.conflicts() and cli("undo", op, *[f"{name}/{file}"] * (way == "part"), "--branch", name)
        got[name] = got[name] and has_b(name) == (way == "part")
    if kind != "moved":
        hers, op = scene(kind, False, rival, own)
        hers.decide(hers.conflicts()[0], drop=True)
        got[kind] = not has_b(kind)

hers, op = scene("given", True, RIVALS["edit"][0])
got["given"] = refusal(hers, keep="ada") and hers.decide(hers.conflicts()[0], content="ada\n").saved and has_b("given")

for name, on_main in ("same-on-main", True), ("same", False):
    hers, op = scene(name, on_main, lambda a: [a.write("bob\n")])
    hers.decide(hers.conflicts()[0], drop=True)
    got[name] = has_b(name)

both = lambda text: lambda a: [a.write(text), ada.read(beside(a, "c")).write(text)]
hers, op = scene("twice", False, both("ada\n"), both("bob\n"))
first, second = hers.conflicts()
hers.decide(first, drop=True)
got["twice"] = not hers.decide(second, keep="bob").saved and not has_b("twice")

# A directory's move is whole without a file that has left it, and not without one that would stay behind.
move = lambda a: [ogv.move_directory(beside(a, "d"), beside(a, "e"))]
for name, on_main, rival, wanted in (
    ("gone", True, lambda a: [ada.read(beside(a, "d/1")).delete()], {"e/2"}),
    ("elsewhere", True, lambda a: [ada.read(beside(a, "d/1")).move(beside(a, "1"))], {"1", "e/2"}),
    ("behind", False, lambda a: [ogv.create(beside(a, "e/1"), "ada\n")], {"d/1", "d/2", "e/1"}),
):
    create(ada, {f"{name}/d/{it}": "old\n" for it in "12"})
    hers, op = scene(name, on_main, rival, move)
    hers.decide(hers.conflicts()[0], drop=True)
    files = {path.split("/", 1)[1] for path in tree(hers, name)} - set("abc")
    got[name] = files == wanted and has_b(name) == on_main
verdict(all(got.values()), got)
