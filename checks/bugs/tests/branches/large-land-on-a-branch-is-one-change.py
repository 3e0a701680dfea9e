"""Ada lands 1,000 new files of 10 KB on a branch, in one change. She picks that change, by the id that the land gave, onto a release line. Then she undoes it on the branch.
Wrong: the land was saved as several works, and its id names only the last. The pick brings some of the files, and the undo takes out only those. Both succeed, with nothing under `left`.
Right: each does all of the change, or is refused. `CONTROL=1` makes the files a tenth of the size."""


from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "f\n"})
ada, FILES = c.client("ada"), 1000
ada.tag("v1")
ada.start_branch("line", from_tag="v1")
copy = c.clone("ada")
for n in range(FILES):
    put(f"{copy}/vendor/{n}.c", "".join(f"int f{n}_{line}(void); {'/' * 80}\n" for line in range(10 if CONTROL else 100)))
change = cli("land", "-m", "Vendor a library", "--branch", "b", cwd=copy)["op"]
count = lambda branch: sum(path.startswith("vendor/") for path in tree(ada.on(branch)))
count("b") == FILES or unset("the change has not landed")

wrong = []
for command, branch, whole in ("pick", "line", FILES), ("undo", "b", 0):
    before = count(branch)
    status, result = run(command, change, "--branch", branch, who="ada")
    if count(branch) != (before if status else whole):
        wrong.append(f"\nafter the {command} ({status=}, left={result.get('left')}), {branch} has {count(branch)} of the {FILES} files")
verdict(not wrong, *wrong)
