"""On a branch, Ada moves `src` to `legacy`. In later lands she moves `next` to `src`, and adds `src/new.py` with `anew`. Bob, in a copy that
has synced all that, adds `src/bob.py`. The branch is submitted.
Wrong: each land says that it landed, with nothing under `left`, but all those files are in `legacy`, on the branch and then on main. There is no `src`.
Right: they are where their authors put them, as when the same is done on main. `CONTROL=1` does it on main."""


from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"src/old.py": "old\n", "next/main.py": "next\n"})
ada = c.client("ada")
CONTROL or ada.start_branch("rewrite")
work = ada.on("main" if CONTROL else "rewrite")
work.land(ogv.move_directory("src", "legacy"), message="Put the old code aside")
sorted(tree(work)) == ["legacy/old.py", "next/main.py"] or unset(tree(work))

told = [
    work.land(ogv.move_directory("next", "src", anew=True), message="The new code takes its place"),
    work.land(ogv.create("src/new.py", "new\n", anew=True), message="Add a file"),
]
copy = c.clone("bob")
CONTROL or cli("switch", "rewrite", cwd=copy)
put(f"{copy}/src/bob.py", "bob\n")
bobs = cli("land", "-m", "Add another", cwd=copy)
CONTROL or ada.submit("rewrite")

paths = sorted(tree(ada))
told = [(it.held, it.left) for it in told] + [(bobs["held"], bobs["left"])]
wanted = ["legacy/old.py", "src/bob.py", "src/main.py", "src/new.py"]
verdict(paths == wanted, "main has", paths, "and the lands' held and left were", told)
