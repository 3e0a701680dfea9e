"""Ada writes a text of 5 MB, which is stored as lines, and one of 7 MB, which is stored whole. Two branches each change a line of the
first, and give the second another name. One of them has a tag. Mo's merge keeps all that.
Wrong: `blame` gives some of it to Mo, or to the importer. Right: it agrees with Git on who wrote each file."""

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(name):
    git(G, "add", "-A"), git(G, "commit", "-qm", name, "--author", f"{name} <a@example.org>")


def change(name, line):
    put(G / "lines", (G / "lines").read_text().replace(f"{line:0999}", name))
    git(G, "mv", "whole", name), commit(name)


text = lambda lines: "".join(f"{n:0999}\n" for n in lines)
write(G, {"lines": text(range(5000)), "whole": text(range(5000, 12_000))}), commit("Ada")
git(G, "switch", "-qc", "topic"), change("Bob", 7), git(G, "tag", "side")
git(G, "switch", "-q", "main"), change("Cy", 70)
with contextlib.suppress(subprocess.CalledProcessError):
    git(G, "merge", "topic")
commit("Mo")
cli("git", "import", G, "--tags")["tags"] == ["side"] or verdict(False, "the tag was not made")
repo.latest()
got = {path: {it.author for it in repo.blame(path)} for path in ("lines", "Bob", "Cy")}
verdict(got == {"lines": {"Ada", "Bob", "Cy"}, "Bob": {"Ada"}, "Cy": {"Ada"}}, got)
