"""In separate edits, Ada inserts two lines, and Cy moves one. Gil's commit inserts at both places, and removes the moved line.
Wrong: the conflict names her last edit, and keeping his side leaves the lines of the earlier ones. Right: it gives his file.
A line that Cy has only added, and that no contender shows, stays."""

from imported import *

lines = lambda text: "".join(f"{word}\n" for word in text.split())
ada = start_from_git({"f": lines("a b c d e f g h i"), "third": lines("a b c d e")})
cy = agent(ada, "cy")
for who, path, text in [
    (cy, "f", "b c d e f g h a i"),
    (ada, "f", "b c one d e f g h a i"),
    (ada, "f", "b c one d e two f g h a i"),
    (ada, "third", "a B C d e"),
    (cy, "third", "a B cy C d e"),
    (ada, "third", "a BB cy C d e"),
    (ada, "third", "a BB cy CC d e"),
]:
    who.latest(), who.land(who.read(path).write(lines(text)), message="Edit")
gits = {"f": lines("b c gil1 d e gil2 f g h i"), "third": lines("a gil d e")}
commit_all(gits, "Gil"), cli("git", "import", "g"), ada.latest()
need(len(conflicts := ada.conflicts()) == 2, "his commit is not held")
for conflict in conflicts:
    ada.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
got = tree(ada)
verdict(got["f"] == gits["f"] and sorted(got["third"].split()) == ["a", "cy", "d", "e", "gil"], got)
