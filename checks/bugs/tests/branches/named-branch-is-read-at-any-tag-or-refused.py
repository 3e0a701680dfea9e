"""Main and a release line each have a tag, and Bob has work on a third branch. Each tree is named, and read at each tag,
by Python, HTTP and the command line.
Wrong: another tree is shown than the one that was named. Right: main's tag gives the cut, also at both ends of a diff,
and another branch's is refused."""

from desk import *

ada, http = up(), Http()
create(ada, {"f": "main\n"})
ada.tag("start"), ada.start_branch("line", from_tag="start"), ada.start_branch("work")
for name in "line", "work":
    ada.on(name).land(ada.on(name).read("f").write(f"{name}\n"), message="Edit")
ada.tag("of-main"), ada.on("line").tag("of-line")


def by_python(branch, at):
    with contextlib.suppress(ogv.Error):
        return (ada.on(branch) if branch else ada).at(at).read("f").text


def read(branch, at):
    named = {"branch": branch} if branch else {}
    by_cli = execute("cat", "f", "--at", at, *(["--branch", branch] if branch else [])).stdout
    return {by_python(branch, at), http("file", path="f", at=at, **named)[1].get("text"), by_cli or None}


wanted = {
    (None, "of-main"): "main\n",
    (None, "of-line"): "line\n",
    ("work", "of-main"): "work\n",
    ("line", "of-line"): "line\n",
    ("work", "of-line"): None,
    ("main", "of-line"): None,
    ("nowhere", "of-main"): None,
}
wrong = {case: got for case, text in wanted.items() if (got := read(*case)) != {text}}
ada.on("work").land(ogv.create("g", "later\n"), message="Add"), ada.tag("later")
between = cli("diff", "--from", "of-main", "--to", "later", "--branch", "work")["files"]
diffs = [it["path"] for it in between], [it.after.path for it in ada.on("work").diff("of-main", "later")]
verdict(not wrong and diffs == (["g"], ["g"]), wrong, diffs)
