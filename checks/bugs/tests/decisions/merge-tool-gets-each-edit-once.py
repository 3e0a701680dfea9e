# Input: Bob's working copy lands a block that is held, and then two more changes, at different places in that block. One `ogv resolve` bot runs `git merge-file --union`.
# Wrong: the tool is run once for each of the two later edits, each time with the block as new in $THEIRS and missing from $BASE. Its lines land twice. So with `decide --tool`.
# Right: each line once, as with one later change (CONTROL=1). conflicts.md: "A line is in a file once", and bots' "text is never doubled".
from clusterlab import *

cluster = Cluster("--nodes", "1")
url, got = cluster.urls()["east"], {}
ann, tool = cluster.agent("ann", url), 'git merge-file -p --union "$OURS" "$BASE" "$THEIRS" >"$MERGED"'
for name in ("bot", "decide"):
    ann.land(ogv.create(name, "head\n"), message="Start")
    cli("clone", url, ROOT / name, "--only", name)
    ann.land(ann.read(name).append("ann\n"), message="Ann")
    for text in ["a b c", "a first b c", "a first b second c"][: 2 if CONTROL else 3]:
        (ROOT / name / name).write_text("head\n" + text.replace(" ", "\n") + "\n")
        assert cli("land", "-m", "Bob", cwd=ROOT / name)["held"]
    conflict = ann.at(ann.latest()).conflicts(name)[0]
    cli(
        *(
            ["resolve", "--once", f"bot=run:{tool}"]
            if name == "bot"
            else ["decide", conflict.id, "--tool", tool]
        ),
        "--url",
        url,
    )
    got[name] = ann.at(ann.latest()).read(name).text.split()
    assert "first" in got[name]
verdict(all(len(lines) == len(set(lines)) for lines in got.values()), got)
