# Input: a Git history of three commits. The second adds 600,000 short lines (3.4 MiB) to a small word list.
# Wrong: `ogv git import` stops there with the final error "an edit is too large to land without a claim; make it in several steps", on every run.
# Right: the history is imported. That works if the commit adds 500,000 lines, and also if it makes the file larger than 4 MiB.
from stress import *

up()
source = ROOT / "source"
source.mkdir()
git = lambda *args: subprocess.run(
    ["git", "-C", source, "-c", "user.name=x", "-c", "user.email=x@y", *args], check=True, capture_output=True
)
git("init", "-b", "main")
words = "first\n" + "".join(
    f"{n:x}\n" for n in range(int(os.environ.get("LINES_ADDED", 500_000 if CONTROL else 600_000)))
)
for name, text in [("words.txt", "first\n"), ("words.txt", words), ("later.txt", "later\n")]:
    (source / name).write_text(text)
    git("add", ".")
    git("commit", "-m", name)
done = [run("git", "import", source) for _ in range(2)]
verdict(
    run("cat", "later.txt").stdout == "later\n",
    f"exit statuses {[it.returncode for it in done]} {done[1].stderr}",
)
