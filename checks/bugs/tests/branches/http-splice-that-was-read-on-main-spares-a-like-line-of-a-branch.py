"""On a branch, Bob adds a section above another, with the same settings. A program reads that file on main, and drafts a
splice of the old section's last line for the branch.
Wrong: it is applied to Bob's section, which the program never saw, and the line that it meant stays.
Right: "If its lines differ where the draft is to land, the draft is refused" (http.md).
`CONTROL=1` gives the whole text instead."""

from desk import *

ada, http = up(), Http()
settings = "on = true\nwait = 1\nretries = 3\n"
create(ada, {"f": "[mail]\n" + settings})
ada.start_branch("work")
his = agent(ada, "bob").on("work")
his.land(his.read("f").splice(0, 0, "[pay]\n" + settings), message="His section")

read = http("file", path="f", after=ada.latest())[1]
splice = {"start": 3, "end": 4, "text": "retries = 9\n"}
how = {"text": read["text"].replace("3", "9")} if CONTROL else {"splices": [splice]}
change = [{"path": "f", "at": read["token"], **how}]
status, draft = http("drafts", {"message": "Retry mail", "change": change}, branch="work")
status == 200 and http("operations", {"operations": http.sign(draft)})
verdict("[pay]\n" + settings in tree(his)["f"], status, tree(his))
