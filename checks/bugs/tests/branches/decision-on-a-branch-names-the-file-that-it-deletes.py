"""B creates a file on a branch, and A then creates one at that path on main. C keeps B's on the branch, which deletes A's.
Wrong: the result names no lines as removed. Right: it names A's, as on main.
`CONTROL=1`: B's file is a held one on main."""


from story import *

A, B, C = start("ABC")
files(f="1")
lab.cli("branch", "work")
B.repo.latest()
if CONTROL:
    late = B.repo.sign(ogv.create("new", lines("b")), message="Add")
else:
    B.repo.on("work").land(ogv.create("new", lines("b")), message="Add")
A.land(ogv.create("new", lines("a1 a2 a3")))
CONTROL and B.repo.send(late)
where = "main" if CONTROL else "work"
[conflict] = admin().on(where).conflicts()
result = C.run("decide", conflict.id, "--branch", where, "--keep", "B", "--at", admin().latest())
scene(admin().on(where).read("new").text == lines("b"))
lab.verdict(any(it["author"] == "A" for it in result["removed"]), result)
