# Bob's `check()` in f is held. He takes Ada's side, it is dropped, and he syncs. He then writes an unrelated `check()` in g.
# Ada undoes the drop and keeps all. Bob's plain sync and land must leave both. CONTROL=1: g gets another text.
from single import *

serve()
key("bob")
repo = ogv.connect()
c = "    check()\n"
other = "    verify()\n" if CONTROL else c
text = lambda f="", g="": (
    f"def f():\n    a = 1\n{f}    return a\n\ndef h():\n    pass\n\ndef g():\n    b = 2\n{g}    return b\n"
)
repo.land(ogv.create("x.py", text()), message="Start")
w = clone("w", "--key", ROOT / "bob.key")
ada = "    log()\n"
repo.land(repo.read("x.py").write(text(ada)), message="Log")
put(w / "x.py", text(c))
id = cli("land", "-m", "Check f", cwd=w)["conflicts"][0]
cli("sync", "--merge", cwd=w)
put(w / "x.py", text(ada))
repo.latest()
drop = repo.decide(repo.conflict(id), drop=True)
cli("sync", cwd=w)
put(w / "x.py", text(ada, other))
repo.undo(drop.op)
repo.decide(repo.conflicts("x.py")[0], keep_all=True)
repo.read("x.py").text == text(ada + c) or unset("not kept")
for a in ["sync"], ["land", "-m", "Check g"]:
    d = execute(*a, cwd=w)
    print(d.stdout, d.stderr)
repo.latest()
got = repo.read("x.py").text
verdict(got == text(ada + c, other), got)
