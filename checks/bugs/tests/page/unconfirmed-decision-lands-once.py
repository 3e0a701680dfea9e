"""Through the web page, C keeps a held edit, on main and then on a branch. Each decision is saved, and not confirmed.
Right: it is shown as pending and bars another choice. Sent again, it is reported as decided, with the line that it
removed, though someone has edited the file since. The kept line is there once."""

from page import *

A, B, C = start("ABC")
page, got = Page(C, "--timeout", "8"), []
files(main="1 2 3 4", topic="1 2 3 4")
A.repo.start_branch("topic", message="Topic")
for name in ("main", "topic"):
    if name != "main":
        page.headers["Branch"] = name
    now = lambda who, name=name: who.repo.latest() and who.repo.on(name)
    file = now(A).read(name)
    for who in (A, B):
        now(who).land(file.write(lines(f"1 {who.name} 3 4")), message="Edit")
    [conflict] = now(C).conflicts()
    seen = until(lambda: page.call("conflict", id=conflict.id).get("seen"), 60)
    [held] = [it.op for it in conflict.contenders if not it.in_tree]
    first = page.unconfirmed("decide", seen=seen, keep={"edit": held}, words="keep B", message="")
    pending = page.call("pending", id=conflict.id)
    other = page.call("decide", seen=seen, keep="tree", words="drop", message="")
    now(A).land(now(A).read(name).append("5\n"), message="More")
    again = page.call("resend", id=conflict.id)
    told = first.get("code"), pending, other.get("code"), page.call("pending", id=conflict.id)
    result = again.get("saved"), again.get("held"), [it["who"]["name"] for it in again.get("removed", [])]
    got.append((told, result, now(C).read(name).text.split(), now(C).conflicts()))
verdict(got == [(("not_confirmed", "keep B", "invalid", None), (True, False, ["A"]), [*"1B345"], [])] * 2, got)
