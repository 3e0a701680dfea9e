"""Through the web page, B rejects a branch, and then approves it. Neither is confirmed at first, and both are saved.
Then B rejects it, approves it, and submits it, and that too is not confirmed.
Right: the page says so each time, B's last review is the one that counts, and a second Submit names the one merge."""

from page import *

A, B = start("AB")
shown, page = branch_to_review(A), Page(B, "--timeout", "8")
needs = lambda: sorted(it["kind"] for it in page.call("branch", name="topic")["needs"])
review = lambda send, approves: (send("review", **shown, approves=approves, message="So").get("code"), needs())
got = [review(send, approves) for send in (page.unconfirmed, page.call) for approves in (False, True)]
first, second = page.unconfirmed("submit", **shown), page.call("submit", **shown)
verdict(
    got == [(code, lacks) for code in ("not_confirmed", None) for lacks in (["approval", "rejected"], [])]
    and first.get("code") == "not_confirmed"
    and second == {"op": admin().branch("topic").merged_as}
    and blame("f") == "1 on@A 3",
    got,
    first,
    second,
)
