"""Git has a tag `v1` that leads to a tree, as Linux's `v2.6.11` does. ogv has the tags `v1` and `v2`, which are exported.

Wrong: every export with `--tags` fails, saying that `v1` "is locked, or has moved meanwhile; export again". `v2` is never made.
Right: "a name that Git has already is left alone, wherever it leads", and `v2` is made.
CONTROL=1: Git's `v1` leads to a commit.
"""

# Known issue: `git export --tags` always fails if Git has a tag that points to a tree and shares an ogv tag's name. [broken promise]

from single import *

serve()
fill({"a": "a\n"})
cli("git", "export", ROOT / "m.git")
git("m.git", "tag", "-m", "Old", "v1", "ogv" if CONTROL else "ogv^{tree}")
before = git("m.git", "rev-parse", "v1")
cli("tag", "v1"), cli("tag", "v2")
done = [run("git", "export", ROOT / "m.git", "--tags") for _ in range(2)][-1]
tags = git("m.git", "tag").split()
verdict(
    (done.returncode, tags, git("m.git", "rev-parse", "v1")) == (0, ["v1", "v2"], before),
    f"status {done.returncode}, tags {tags}: {done.stderr}",
)
