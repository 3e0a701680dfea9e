"""Ada creates `p`. Bob's new file of that name is held. She asks over HTTP for her file's conflicts and notices, by its id.
Wrong: there are none. Right: she gets the conflict, in which her file contends, and the notice `contested`, as by its path.
CONTROL=1 asks by the path.
"""

from desk import *

ada, http = up(), Http()
bob = agent(ada, "bob")
rival = bob.sign(ogv.create("p", "bob\n"), message="His")
create(ada, {"p": "ada\n"})
since = ada.latest()
which = {"path": "p"} if CONTROL else {"file": http("file", path="p", after=since)[1]["file"]}
time.sleep(3.1)
need(bob.send(rival).held, "Bob's file is not held")
listed = http("conflicts", after=bob.token, **which)[1]["items"]
notices = http("watch", since=since, after=bob.token, mine="true", **which)[1]["notices"]
verdict(len(listed) == 1 and [it["happened"] for it in notices] == ["contested"], len(listed), notices)
