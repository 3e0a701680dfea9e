# Ada signs two changes, each with an entry in a list, the second entry beside the first. Each also edits a file of its own, stale, so both are held whole.
# The second is kept, and the first dropped. The list must have only the second's entry. CONTROL=1: the second entry is signed on the plain list.
from single import *

serve(); ada = ogv.connect(); bob = ada.with_key(key("bob"))
ada.land(*(ogv.create(p, t) for p, t in {".ogvrules": "LIST=all\n", "LIST": "old\n", "x0": "old\n", "x1": "old\n"}.items()), message="Start"); l, cs = ada.read("LIST"), []
for i in 0, 1:
    cs.append(ada.sign(l.splice(0, 0, f"e{i}\n"), ada.read(f"x{i}").append(f"e{i}\n"), message=f"e{i}")); l = l if CONTROL else cs[-1].applied_to(l)
bob.observe(ada.token); bob.land(*(bob.read(x).append("bob\n") for x in ("x0", "x1")), message="Bob")
all(ada.send(c).held for c in cs) or unset("not held"); time.sleep(1)
def of(c): ada.latest(); return next(it for it in ada.conflicts() if any(k.op == c.op for k in it.contenders))
show = lambda: print({f.path: f.text.split() for f in ada.checkout()}, [c.kind for c in ada.conflicts()])
ada.latest(); show(); ada.decide(of(cs[1]), keep=cs[1].op); time.sleep(1); show(); ada.decide(of(cs[0]), drop=True); show()
verdict(ada.read("LIST").text == "e1\nold\n", ada.read("LIST").text.split())
