"""Branches of one batch meet: one moves a file or a directory and another edits or adds there, or both remove lines of one file.
A mirror gets each batch, in either order.
Right: the merge has main's tree, each branch has one commit by its author, and no commit has a file twice or loses one."""

from desk import *

ada = up()
new_key("ci", "--agent")
bob, cy = agent(ada, "bob"), agent(ada, "cy")
scenes = [
    (lambda on, at: on.read(f"{at}/f").move(f"{at}/g"), lambda on, at: on.read(f"{at}/f").append("cy\n")),
    (lambda on, at: on.read(f"{at}/f").splice(0, 1, ""), lambda on, at: on.read(f"{at}/f").splice(7, 8, "")),
    (lambda on, at: on.read(f"{at}/d/h").move(f"{at}/e/h"), lambda on, at: ogv.create(f"{at}/d/new", "cy\n")),
    (lambda on, at: on.read(f"{at}/d/h").write("\0bob"), lambda on, at: on.read(f"{at}/d/h").move(f"{at}/h")),
]
wrong = []
for number, scene in enumerate(scenes):
    for order in 1, -1:
        at = f"s{number}{order}"
        create(ada, {f"{at}/f": numbers(9), f"{at}/d/h": "h\n"})
        cli("git", "export", "m.git")
        for (name, who), edit in list(zip({"bob": bob, "cy": cy}.items(), scene, strict=True))[::order]:
            who.latest(), who.start_branch(name + at)
            who.on(name + at).land(edit(who.on(name + at), at), message="Work")
            cli("approve", name + at)
        need(len(cli("queue", "--as", "unit", "--once", "--", "true", who="ci")["merged"]) == 2, f"no batch in {at}")
        mirror = spawn(OGV, "git", "export", ROOT / "m.git", "--follow", stdout=subprocess.PIPE)
        mirror.stdout.readline(), mirror.kill(), mirror.wait()
        paths = lambda commit: git("m.git", "ls-tree", "-r", "--name-only", commit, at).split()
        gits = {path: git("m.git", "show", f"ogv:{path}") for path in paths("ogv")}
        authors = git("m.git", "log", "--no-merges", "--format=%an", "ogv~..ogv").split()
        if (
            gits != {path: text.strip() for path, text in tree(ada).items() if path.startswith(at + "/")}
            or sorted(authors) != ["bob", "cy"]
            or git("m.git", "diff", "ogv", "ogv^2")
            or len(paths("ogv^2~")) not in (2, len(gits))
        ):
            wrong.append((at, gits, authors))
git("m.git", "fsck", "--strict")
verdict(not wrong, wrong)
