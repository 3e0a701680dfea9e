"""Input: a change with `if_unchanged` is drafted, Bob edits the line that it replaces, and it is posted without `outcome`.
Without the fix: the status is 200, although the change is in neither the tree nor a conflict. Right: it is refused, each time."""

from desk import *

repo = up()
create(repo, {"api": "v1\n", "use": "old\n"})
bob, http, at = agent(repo, "bob"), Http(), repo.latest()
change = [{"path": "use", "at": at, "text": "new\n"}]
_, draft = http("drafts", {"message": "Use", "change": change, "if_unchanged": {"since": at, "paths": ["api"]}})
bob.land(bob.read("use").write("bob\n"), message="Edit")
answers = [http("operations", {"operations": http.sign(draft)}) for _ in range(2)]
verdict(all(status != 200 and answer["error"]["code"] == "invalid" for status, answer in answers), answers)
