"""Ada's working copy has a Git repository of its own, as the recipe says, and an unfinished edit.
Her agent's host makes a Git worktree beneath it. The agent fixes `app.py` there, and runs `ogv land`.
Wrong: that lands her unfinished edit, and a second copy of the whole tree under the worktree's path. `app.py` is not fixed.
Right: neither lands. `CONTROL=1` gives the agent a working copy of ogv's at that path."""

from desk import *

ada = up()
create(ada, {"app.py": "total = a - b\n", "plan.md": "Plan.\n"})
cli("clone", os.environ["OGV_URL"], "work")
work, inner = ROOT / "work", ROOT / "work/.agents/worktrees/fix"
git(work, "init", "-q")
cli("git", "export", ".", "--at", cli("sync", cwd=work)["token"], cwd=work)
git(work, "reset", "-q", "ogv")
cli("clone", os.environ["OGV_URL"], inner) if CONTROL else git(work, "worktree", "add", "-b", "fix", inner)
put(work / "plan.md", "Plan.\nHalf a thought\n"), put(inner / "app.py", "total = a + b\n")
said = execute("land", "-m", "Fix the sum", cwd=inner)
now = tree(ada)
verdict(sorted(now) == ["app.py", "plan.md"] and now["plan.md"] == "Plan.\n", now, said.stdout + said.stderr)
