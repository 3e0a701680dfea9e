"""A program reads a file on its branch, and changes it. It changes it again, with the token of that write as `at`.
Wrong: that is refused as "from a read of main", which it has never read. Right: it lands, as it does on main.
`CONTROL=1` does the same on main."""

from desk import *

ada, http = up(), Http()
create(ada, {"f": "1\n"})
ada.start_branch("work")
where = {} if CONTROL else {"branch": "work"}
token = http("file", path="f", after=ada.latest(), **where)[1]["token"]
for text in "2\n", "3\n":
    change = [{"path": "f", "at": token, "text": text}]
    status, draft = http("drafts", {"message": "Count", "change": change}, **where)
    status == 200 or verdict(False, status, draft)
    token = http("operations", {"operations": http.sign(draft), "outcome": True}, **where)[1]["token"]
verdict(True)
