"""A file is moved and deleted, with an edit held against that. Another takes its last path, and gets a conflict too.
Each call of HTTP that takes a `path` is given each file's id as `file`.
Wrong: it is refused, or ignored. Right: the answer is about just that file."""

from desk import *

ada, http = up(), Http()
bob = agent(ada, "bob")
since = create(ada, {"first": "word\n", "other": "word\n"}).token
ada.land(ada.read("first").move("f"), message="Move")
ids = []
for change, message in (lambda it: it.delete(), "Delete"), (lambda it: it.write("word 2\n"), "Write"):
    ids and create(ada, {"f": "word 1\n"})
    bob.latest()
    stale = bob.read("f")
    ids.append(http("file", path="f", after=ada.token)[1]["file"])
    ada.land(change(ada.read("f")), ada.read("other").append("word\n"), message=message)
    need(bob.land(stale.write("bob\n"), message="Held").held, "Bob's edit is not held")
now, wrong = ada.latest(), {}
for file, is_there, log in zip(ids, (0, 1), (["Held", "Delete", "Move", "Start"], ["Held", "Write", "Start"])):
    for call, query, items, field, right in [
        ("log", {}, "items", "message", log),
        ("log", {"since": since}, "items", "message", log[:3]),
        ("conflicts", {}, "items", "file", [file]),
        ("changes", {"since": since}, "items", "file", [file]),
        ("watch", {"since": since}, "changes", "file", [file]),
        ("watch", {"since": since, "wait": "true"}, "conflicts", "file", [file]),
        ("list", {}, "items", "file", [file] * is_there),
        ("search", {"pattern": "word"}, "items", "file", [file] * is_there),
    ]:
        status, answer = http(call, file=file, after=now, **query)
        found = list(dict.fromkeys(it[field] for it in answer[items] if it[field])) if status == 200 else status
        wrong |= {(call, *query, is_there): found} if found != right else {}
verdict(not wrong, wrong)
