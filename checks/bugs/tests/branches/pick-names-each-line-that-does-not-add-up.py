"""A fix on main removes one line and adds another. A release line has moved the first, and has written the second in another place.
Wrong: after the pick, one is still there and the other is there twice, and the result does not say so. Right: it quotes both."""

from desk import *

main = up()
lines = lambda words: "".join(f"{word}\n" for word in words.split())
create(main, {"f": lines("1 bad 2 3 4 5 6 7 8")})
main.tag("v1")
line = main.on(main.start_branch("line", from_tag="v1").name)
line.land(line.read("f").write(lines("1 2 3 bad 4 good 5 6 7 8")), message="Rework")
fix = main.land(main.read("f").write(lines("1 2 3 4 5 6 7 good 8")), message="Fix")
said = " ".join(it.reason for it in line.pick(fix.op).left)
verdict('"bad"' in said and '"good"' in said, said, tree(line))
