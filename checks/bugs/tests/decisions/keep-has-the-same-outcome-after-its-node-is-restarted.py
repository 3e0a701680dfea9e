"""A moves a line, and B's edit beside its first place is held. 2,200 edits land elsewhere in the file, and D moves the line on to another.
One keep, at one token, is drafted four times, and again after the node is restarted. Right: all have one outcome. CONTROL=1: 100 edits."""

from story import *

A, B, C, D = start("ABCD")
f, g = files(f="1 2 3 4 audit() 7 8 count=0", g="5 6")
A.put(f, "1 audit() 2 3 4 7 8 count=0")
kept = B.put(f, "1 2 3 4 audit() b 7 8 count=0")
D.repo.latest()
for n in range(100 if CONTROL else 2200):
    D.repo.land(D.repo.read("f").replace(f"count={n}\n", f"count={n + 1}\n"), message="Count")
D.land(read("f").replace("audit()\n", ""), g.append("audit()\n"))
conflict, token = only_conflict().id, admin().latest()
wish = {"message": "Keep", "change": [{"at": token, "decide": {"conflict": conflict, "keep": kept}}]}


def outcome():
    caller = Caller(os.environ["OGV_URL"], f"{ROOT}/c/ca.pem", C.key)
    _, answer = caller.ask(target("drafts", {"after": token}), wish)
    code = answer.get("error", {}).get("code", "drafted")
    code in ("ambiguous", "drafted") or unset(answer)
    return code


before = [outcome() for _ in range(4)]
lab.cli("cluster", "down", "c")
cluster_up("c")
becomes_ready("c", 60) or unset("the node did not come back")
after = outcome()
lab.verdict(len({*before, after}) == 1, "before the restart", before, "after it", after)
