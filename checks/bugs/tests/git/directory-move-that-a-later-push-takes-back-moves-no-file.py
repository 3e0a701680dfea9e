"""Bob pushes a directory's move, and then moves all of it back, or one file. Ada creates a file on main, in the directory that he
gave up or kept, and his branch is merged.
Wrong: the merge moves her file. Right: it stays. CONTROL=1 leaves the first pushes out."""

from pushing import *

ada = start({path: f"{path}\n" * 3 for path in ("src/x", "src/y", "docs/x", "docs/y")})
bob = Clone("bob")
for name, there, back, new in (
    ("whole", ("src", "lib"), ("lib", "src"), "lib/new"),
    ("part", ("docs", "manual"), ("manual/y", "docs/y"), "docs/new"),
):
    bob.start_over(), bob("mv", *there), bob.commit({name: "Bob's\n"})
    CONTROL or bob.push(f"HEAD:{name}")
    (bob.dir / back[1]).parent.mkdir(exist_ok=True)
    bob("mv", *back), bob.commit({}), bob.push(f"HEAD:{name}")
    create(ada, {new: "Ada's\n"}), cli("submit", name)
hers = sorted(path for path, text in tree(ada).items() if text == "Ada's\n")
verdict(hers == ["docs/new", "lib/new"], "Ada's files are at", hers)
