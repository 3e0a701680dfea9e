# Input: `ogv land --each-file` of twenty new files of 900 KB, and after them one text file of 6.5 MB.
# Without the fix: it ends with "not confirmed: ... has 19 parents that are not here". So does every later `land`, `sync` and `sync --discard`, for good.
# Right: the files land, or the land is refused and forgotten. With a last file of 6.0 MB they land.
from stress import *

(node,) = up()
copy = ROOT / "copy"
cli("clone", node.url, copy)
text = lambda letter, lines: "".join(f"{letter}{n:098d}\n" for n in range(lines))
for n in range(20):
    (copy / f"a{n:02}.txt").write_text(text(chr(65 + n), 9000))
(copy / "z.csv").write_text(text("z", 60_000 if CONTROL else 65_000))
commands = [("land", "-m", "Add", "--each-file"), ("sync",), ("land", "-m", "Add"), ("sync",)]
done = [run("--timeout", 8, *command, cwd=copy) for command in commands]
files = len(cli("ls")["files"])
verdict(
    files == 21,
    f"exit statuses {[it.returncode for it in done]}, {files} files in the tree {done[-1].stderr[:260]}",
)
