"""Bob has added a line on a branch. A program reads that file on main, and its change is refused, as the path is protected.
It posts the same draft for the branch.
Wrong: its `at` now means the branch's text, so Bob's line is removed, with no conflict.
Right: "The change is made against that, so it never overwrites what you have not seen" (openapi.json).
With CONTROL=1 it does the same in Python.
"""

from desk import *

ada, http = up(), Http()
create(ada, {"f": "1\n2\n3\n4\n"})
cli("protect", "f")
ada.start_branch("work")
his = agent(ada, "bob").on("work")
his.land(his.read("f").splice(0, 0, "bob\n"), message="His line")

read = http("file", path="f", after=ada.latest())[1]
text = read["text"].replace("4", "four")
change = [{"path": "f", "at": read["token"], "text": text}]
need(http.land(change=change)[1] != 200, "the path is not protected")
if CONTROL:
    with contextlib.suppress(ogv.Error):
        ada.on("work").land(ada.read("f").write(text), message="Spell it")
else:
    status, draft = http("drafts", {"message": "Spell it", "change": change}, branch="work")
    status == 200 and http("operations", {"operations": http.sign(draft)})
verdict("bob\n" in tree(his)["f"], tree(his))
