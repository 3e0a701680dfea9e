# Input: a Git history whose last commit was written on 3 January and rebased onto one of 5 January, as most are. It is imported, and read `--at` 10 January, and `--at 1s`.
# Wrong: both give the tree of the first commit. The last one is left out, although it was written, committed and imported before then.
# Right: the last commit's tree. CONTROL=1 has the authors' dates in order.
from single import *

serve()
git = lambda *args: subprocess.run(
    ["git", "-C", ROOT / "git", "-c", "user.name=ada", "-c", "user.email=ada@example.com", *args], check=True
)
for text, day in ("first\n", 5), ("last\n", 6 if CONTROL else 3):
    write(ROOT / "git", {"a.txt": text})
    os.environ["GIT_COMMITTER_DATE"] = "2024-01-07T12:00:00Z"
    git("init", "-q", "-b", "main")
    git("add", ".")
    git("commit", "-q", "-m", text, "--date", f"2024-01-0{day}T12:00:00Z")
cli("git", "import", ROOT / "git")
time.sleep(2)
read = {at: run("cat", "a.txt", "--at", at).stdout for at in ("2024-01-10", "1s")}
verdict(set(read.values()) == {"last\n"}, read)
