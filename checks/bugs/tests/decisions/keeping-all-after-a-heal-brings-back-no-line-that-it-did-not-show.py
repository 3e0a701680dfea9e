# Known issue: If you keep all sides after a `regional` partition, the file can have a line that no side showed. Read the file afterwards. [wrong answer]
"""Harm: wrong answer. Promise: a decision "changes only what was shown to its author" (conflicts.md, rule 1).
Steps: with `regional` placement, the west is cut off. In the east, A inserts `debug()`, B's rewrite of the next line is held, and B is kept,
which removes `debug()`. The west makes several edits just below. After the heal the east's keep is held, in a conflict of its own that
shows `debug()` nowhere. All is kept there. (It is played in eight files, as the winner goes by the operations' ids.)
Wrong: `debug()` is back in the tree, though an acknowledged keep had removed it and no side of that conflict had it.
Right: it stays out, or the conflict shows it. CONTROL=1: the held keep is kept instead.
Cause: `with_text` (`edit/src/deciding/lines.rs`) combines a held decision's open subjects in its place, with the held edits under it. So the
rival that it had removed is taken, and its removal is not."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
paths = [f"f{n}" for n in range(8)]
c.fill({path: "0\n1\n2\n3\n" for path in paths})
a, b, d, w = c.client("amy"), c.client("bob"), c.client("don"), c.client("wes", "west-1")
a.latest(), b.latest(), w.latest()
c.admin("cut", "west")
until_apart(d, w)
put_words = lambda who, file, words: who.land(file.write(words.replace(" ", "\n") + "\n"), message="Edit")
for path in paths:
    old = b.read(path)
    for words in ("0 w1 2 3", "w2 w1 2 3", "w3 w2 w1 2 3", "w3 w2 2 3"):
        put_words(w, w.read(path), words)
    b.observe(put_words(a, a.read(path), "debug() 0 1 2 3").token)
    d.observe(put_words(b, old, "b 1 2 3").token)
    d.decide(d.conflicts(path)[0], keep="bob", message="Keep")
    d.read(path).text.split() == ["b", "1", "2", "3"] or unset("the keep has not removed the line")
c.admin("heal")
until_healed(d, w)
time.sleep(3)
d.latest()
shown = lambda it: str([(side.base, side.text, side.now) for each in it.contenders for side in each.sides])
played, wrong = 0, {}
for path in paths:
    for conflict in [it for it in d.conflicts(path) if "debug()" not in shown(it)][:1]:
        played += 1
        held = [it for it in conflict.contenders if not it.in_tree]
        with contextlib.suppress(ogv.Error):
            d.decide(conflict, message="Keep", **({"keep": held[0].edit} if CONTROL else {"keep_all": True}))
        if "debug()" in d.read(path).text:
            wrong[path] = shown(conflict), d.read(path).text.split()
verdict(not wrong, f"{len(wrong)} of {played}", list(wrong.values())[:1])
