"""Ada moves `6` up, and then reorders the lines around it and others. Cy changes the first line and the last. Gil rewrites `6`, which is held.
Wrong: keeping his side leaves `6`. Right: it is gone, or that is refused."""

from imported import *

lines = lambda text: "".join(f"<{word}>\n" for word in text.split())
ada = start_from_git({"f": numbers(10)})
cy = agent(ada, "cy")
for who, text in [
    (cy, "P 1 2 3 4 5 6 7 8 9"),
    (ada, "P 1 6 2 3 4 5 7 8 9"),
    (ada, "P 6 2 1 3 5 7 4 8 9"),
    (cy, "P 6 2 1 3 5 7 4 8 Q"),
]:
    who.latest(), who.land(who.read("f").write(lines(text)), message="Edit")
commit_all({"f": lines("0 1 2 3 5 4 G 7 8 9")}, "Gil"), cli("git", "import", "g"), ada.latest()
need(len(conflicts := ada.conflicts()) == 1, "his commit is not held")
try:
    ada.decide(conflicts[0], keep=next(it.op for it in conflicts[0].contenders if not it.in_tree))
except ogv.Error as error:
    verdict(error.code == "ambiguous", error)
verdict("<6>" not in tree(ada)["f"], tree(ada))
