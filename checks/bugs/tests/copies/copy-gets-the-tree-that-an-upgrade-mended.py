"""A node of 0.4.0 had two entries of CHANGELOG.md in another order than a full replay, as in
decisions/entries-beside-an-edited-heading-read-alike-everywhere.py. A working copy was cloned from it.
The node is upgraded by the changelog's steps, and `verify` passes. The copy syncs.
Wrong: the sync succeeds, `status` is clean, and the copy keeps bytes that no cut has. `land --if-unchanged` lands on them.
Right: after a sync that succeeds and leaves nothing, the copy has the tree.
CONTROL=1 clones after the upgrade."""

from single import *

unpack("copy-and-mirror-of-a-0.4-replica-that-differed")
serve()
cli("verify", "--every-region", "--timeout", "60")
work = clone("new") if CONTROL else ROOT / "work"
synced = run("sync", cwd=work)
own, text = (work / "CHANGELOG.md").read_text(), cli("cat", "CHANGELOG.md")["text"]
changes = cli("status", cwd=work)["changes"]
put(work / "other", "new\n")
landed = run("land", "-m", "Tested", "--if-unchanged", cwd=work)
verdict(
    own == text or synced.returncode != 0,
    f"sync says {synced.stdout!r}, status has {changes}, the copy has {own!r}, and the tree {text!r}.",
    f"`land --if-unchanged` exits with {landed.returncode}",
)
