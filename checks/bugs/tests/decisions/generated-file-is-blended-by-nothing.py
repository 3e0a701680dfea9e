"""`.ogvrules` marks files as generated. In each scene Ada adds a line at the top of one, and another adds one at its end, on the older version.
Right: whichever way the second comes, and whatever is done next, the file is one that somebody has made, and the clash is not lost."""

from desk import *

BASE = numbers(12)
TOP, END = "top\n" + BASE, BASE + "end\n"
wrong = []
ada = up()
create(ada, {".ogvrules": "*.gen=whole\n!free.gen=whole\n"})
bob, URL = agent(ada, "bob"), os.environ["OGV_URL"]


def scene(play):
    path = f"{play.__name__}.gen"
    create(ada, {path: BASE}), bob.latest()
    top = lambda on=ada: on.land(on.read(path).write(TOP), message="Top")
    holds = play(path, top)
    now = tree(ada)[path]
    wrong.extend([] if holds(now) else [(play.__name__, now, ada.conflicts(path))])


def is_held(path):
    return lambda now: now == TOP and len(ada.conflicts(path)) == 1


def held(path, top):
    old = bob.read(path)
    top(), bob.land(old.write(END), message="End"), ada.latest()
    return ada.conflict(ada.conflicts(path)[0].id)


def branch_of(repo, name):
    repo.start_branch(name)
    return repo.on(name)


def is_stuck(name):
    return lambda now: now == TOP and bob.latest() and bob.branch(name).needs[0].kind == "conflict"


@scene
def free(path, top):
    old = bob.read(path)
    top(), bob.land(old.write(END), message="End")
    return lambda now: now == "top\n" + END


@scene
def python(path, top):
    held(path, top)
    return is_held(path)


@scene
def some_lines(path, top):
    old = bob.read(path, 10, 12)
    top(), bob.land(old.replace("<11>", "end"), message="End")
    return is_held(path)


@scene
def two_windows(path, top):
    first, second = ada.read(path, 1, 3), bob.read(path, 10, 12)
    ada.land(first.replace("<1>", "top"), message="Top"), bob.land(second.replace("<11>", "end"), message="End")
    return lambda now: now == BASE.replace("<1>", "top") and ada.conflicts(path)


@scene
def signed(path, top):
    change = bob.sign(bob.read(path).write(END), message="End")
    top(), bob.send(change)
    return is_held(path)


@scene
def remade_in_part(path, top):
    old = bob.read(path)
    top(), bob.land(old.write(END), message="End", remake=lambda now: now.replace("<11>", "end"))
    return is_held(path)


@scene
def generated_again(path, top):
    old = bob.read(path)
    top(), bob.land(old.write(END), message="End", remake=lambda now: now.write("again\n" + BASE))
    return lambda now: now == "again\n" + BASE and not ada.conflicts(path)


@scene
def mcp(path, top):
    tool = Mcp()
    tool("read", path=path), top()
    said = tool("write", path=path, content=END, message="End")
    return lambda now: is_held(path)(now) and "generate it again" in said


def keep_held(path):
    conflict = ada.conflict(ada.conflicts(path)[0].id)
    ada.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
    return lambda now: now == END and not ada.conflicts(path)


def merge(path, name, text):
    on = branch_of(ada, name)
    on.land(on.read(path).write(text), message="Work"), ada.submit(name)


@scene
def kept(path, top):
    held(path, top)
    return keep_held(path)


@scene
def kept_after_later_versions(path, top):
    held(path, top)
    ada.land(ada.read(path).write(TOP.replace("<6>", "six")), message="Six")
    ada.land(ada.read(path).replace("<3>", "more\n<3>"), message="More")
    newest = ada.read(path).text
    with contextlib.suppress(ogv.Error):
        keep_held(path)
    return lambda now: now == newest and len(ada.conflicts(path)) == 1


@scene
def kept_against_merges(path, top):
    old = bob.read(path)
    merge(path, "one", TOP), bob.land(old.write(END), message="End"), ada.latest()
    merge(path, "two", TOP.replace("<6>", "more\n<6>"))
    return keep_held(path)


@scene
def suggested(path, top):
    on = branch_of(bob, "advice")
    on.land(on.read(path).write(END), message="End"), held(path, top), bob.latest()
    advice = [ada.conflicts(path)[0].suggested, on.conflicts()[0].suggested]
    advice += [it["suggested"] for it in cli("conflicts", path)["conflicts"]]
    return lambda now: advice == ["keep"] * 3 and 'keep="all"' not in Mcp()("conflicts", path=path)


@scene
def dropped(path, top):
    ada.decide(held(path, top), drop=True)
    return lambda now: now == TOP and not ada.conflicts(path)


@scene
def resolved(path, top):
    held(path, top)
    for rule in ("all", "lines", "words"):
        run("resolve", f"{path}={rule}", "--once")
    return is_held(path)


@scene
def synced(path, top):
    cli("clone", URL, "copy", who="bob"), put(f"copy/{path}", END), top()
    said = execute("sync", cwd=ROOT / "copy")
    stays = (ROOT / "copy" / path).read_text() == END and "generate it again" in said.stdout + said.stderr
    execute("sync", "--merge", cwd=ROOT / "copy")
    return lambda now: stays and (ROOT / "copy" / path).read_text() == now == TOP


@scene
def landed_again(path, top):
    here = {"cwd": ROOT / "again"}
    cli("clone", URL, "again", who="bob"), put(f"again/{path}", END), top()
    run("land", "-m", "End", **here), execute("sync", "--merge", **here)
    is_newest = (ROOT / "again" / path).read_text() == TOP
    (ROOT / "again" / f"{path}.yours").unlink()
    put(f"again/{path}", "again\n" + END), cli("land", "-m", "Again", **here)
    return lambda now: is_newest and now == "again\n" + END


@scene
def laid(path, top):
    on = branch_of(bob, "laid")
    on.land(on.read(path).write(END), message="End"), top()
    return is_stuck("laid")


@scene
def two_branches(path, top):
    first, second = branch_of(ada, "first"), branch_of(bob, "second")
    second.land(second.read(path).write(END), message="End"), top(first), ada.submit("first")
    return lambda now: is_stuck("second")(now) and len({line.op for line in ada.blame(path)}) == 2


@scene
def kept_on_a_branch(path, top):
    on = branch_of(bob, "keep")
    work = on.land(on.read(path).write(END), message="End")
    top(), bob.latest()
    on.decide(on.conflict(on.conflicts()[0].id), keep=work.op)
    is_own = on.read(path).text == END
    ada.land(ada.read(path).write(TOP.replace("<6>", "six")), message="Six"), bob.latest()
    return lambda now: is_own and bob.branch("keep").needs


@scene
def picked(path, top):
    on = branch_of(bob, "pick")
    work = on.land(on.read(path).write(END), message="End")
    top(), branch_of(ada, "onto")
    status, said = run("pick", work.op, "--branch", "onto")
    return lambda now: now == TOP and status and "generated" in json.dumps(said)


@scene
def pushed(path, top):
    cli("git", "export", "mirror.git", "--branch", "main"), git(ROOT, "clone", "-q", "-b", "main", "mirror.git", "git")
    put(f"git/{path}", END), git("git", "commit", "-qam", "End"), top()
    os.environ["PATH"] = f"{Path(OGV).parent}:{os.environ['PATH']}"
    push = lambda to: subprocess.run(["git", "push", f"ogv::{URL}", f"HEAD:refs/heads/{to}"], cwd=ROOT / "git").returncode
    is_refused = push("main") != 0 and push("pushed") == 0
    return lambda now: is_refused and is_stuck("pushed")(now)


verdict(not wrong, *wrong)
