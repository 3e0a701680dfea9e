# Input: a working copy lands four new files, of which the first is text of 6.5 MB. Then `rm b.txt`, `ogv land` and `ogv sync`.
# Without the fix: the land says "Landed" and deletes c.txt, and sync removes it from the disk. b.txt stays. The copy has the two files' ids swapped.
# Right: b.txt is deleted, and c.txt stays. With a first file of 6.0 MB, which is not cut in two, that is what happens.
from stress import *

(node,) = up()
copy = ROOT / "copy"
cli("clone", node.url, copy)
text = lambda letter, lines: "".join(f"{letter}{n:098d}\n" for n in range(lines))
files = {
    "a.csv": text("a", 60_000 if CONTROL else 65_000),
    "b.txt": "scratch\n",
    "c.txt": text("c", 9000),
    "d.txt": text("d", 9000),
}
for name, content in files.items():
    (copy / name).write_text(content)
assert not cli("land", "-m", "Add", cwd=copy)["held"]
(copy / "b.txt").unlink()
said = run("land", "-m", "Remove b.txt", cwd=copy).stdout.split()[0]
cli("sync", cwd=copy)
tree, disk = [it["path"] for it in cli("ls")["files"]], sorted(it.name for it in copy.glob("?.*"))
verdict(tree == disk == ["a.csv", "c.txt", "d.txt"], f"{said}; the tree has {tree}, and the disk {disk}")
