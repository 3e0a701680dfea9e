"""A branch and main each add a line to a file of 200, so the branch has a conflict. It is decided with a tool that is
a pipeline whose first stage is missing, and that so writes nothing and exits with 0. A pick that clashes gets the same tool.
Wrong: the branch's file is empty. Right: the 200 lines stay, as on main, where that result is refused.
`CONTROL=1`: the first stage is `cat`."""


from story import *

A, B = start("AB")
many = " ".join(f"<{n}>" for n in range(200))
files(f=many)
lab.cli("tag", "v1")
lab.cli("branch", "work")
lab.cli("branch", "release", "--from", "v1")
for name in ("work", "release"):
    B.repo.latest()
    B.repo.on(name).land(B.repo.on(name).read("f").append("b\n"), message="Add")
op = A.put("f", f"{many} a")
tool = f'{"cat" if CONTROL else "absent-merger"} "$OURS" "$THEIRS" 2>/dev/null | sort -u >"$MERGED"'
[conflict] = admin().on("work").conflicts()
B.run("decide", conflict.id, "--branch", "work", "--tool", tool)
B.run("pick", op, "--branch", "release", "--tool", tool)
left = {name: admin().on(name).read("f").text.count("<") for name in ("work", "release")}
lab.verdict(set(left.values()) == {200}, "of the 200 lines, these are left:", left)
