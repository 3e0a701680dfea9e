# Input: two conversations share one `ogv mcp`, and give no `version`. Both read a file, and each writes it with a function of its own at the end. Both also write one new path.
# Wrong: all four calls say "Landed". The first one's function and its new file are gone, with no conflict and no word of it.
# Right: "Changes that the agent has not been shown are never undone, even by `write`" (mcp.md): the second is held or refused. CONTROL=1 gives the versions, and two new paths.
import re

from desk import *

START = "import os\n"
repo = up()
create(repo, {"util.py": START})
mcp, answers = Mcp(), []
versions = {who: re.search(r"version (v\w+)", mcp("read", path="util.py"))[1] for who in ("first", "second")}
for who, version in versions.items():
    named = {"version": version} if CONTROL else {}
    answers.append(
        mcp("write", path="util.py", content=f"{START}def {who}():\n    {who}_body()\n", message=who, **named)
    )
    answers.append(
        mcp("write", path=f"test_{who if CONTROL else 'util'}.py", content=f"test_{who}()\n", message=who)
    )
assert answers[0].startswith("Landed") and answers[1].startswith("Landed"), answers
files = tree(repo)
kept = "".join(files.values()) + "".join(
    side.text or "" for it in repo.conflicts() for each in it.contenders for side in each.sides
)
lost = [text for text in ("def first", "test_first()") if text not in kept]
verdict(not lost, "lost:", lost, [it.split()[0] for it in answers], files)
