"""Ada writes a text of 5 MB. On a branch Bob adds a line, and on main Cy deletes 4.8 MB. Mo's merge takes Bob's version.
Wrong: `blame` gives Mo the lines that come back. Right: they are Ada's. `CONTROL=1` deletes 0.2 MB."""

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
lines = [f"{n:099}\n" for n in range(50_000)]


def commit(name, lines):
    write(G, {"f": "".join(lines)}), git(G, "add", "-A")
    git(G, "commit", "-qm", name, "--author", f"{name} <a@example.org>")


commit("Ada", lines)
git(G, "switch", "-qc", "topic"), commit("Bob", [*lines, "bob\n"])
git(G, "switch", "-q", "main"), commit("Cy", lines[2000 if CONTROL else 48_000 :])
git(G, "merge", "-q", "--no-commit", "topic"), commit("Mo", [*lines, "bob\n"])
cli("git", "import", G), repo.latest()
authors = {it.author for it in repo.blame("f")}
verdict(authors == {"Ada", "Bob"}, authors)
