"""A fix on main removes one line and adds another. A release line has moved the first to another file.
Wrong: after the pick, that line is still there, and the result does not say so. Right: it quotes it, or the pick is refused.
CONTROL=1 moves it within its file."""

from desk import *

main = up()
lines = lambda words: "".join(f"{word}\n" for word in words.split())
create(main, {"f": lines("1 bad 2 3 4 5 6"), "g": lines("7")})
main.tag("v1")
line = main.on(main.start_branch("line", from_tag="v1").name)
texts = {"f": "1 2 3 bad 4 5 6"} if CONTROL else {"f": "1 2 3 4 5 6", "g": "7 bad"}
line.land(*(line.read(path).write(lines(words)) for path, words in texts.items()), message="Rework")
fix = main.land(main.read("f").write(lines("1 2 3 4 5 6 good")), message="Fix")
try:
    said = " ".join(it.reason for it in line.pick(fix.op).left)
except ogv.Error as error:
    verdict(error.code == "ambiguous", error)
verdict('"bad"' in said, said, tree(line))
