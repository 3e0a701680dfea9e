# Bob's edit is held and dropped, and the drop is undone. He sends his signed change again.
# Wrong: `held`, as "someone else changed the same lines", with `conflicts=[]` while one is open. Right: it names that one. CONTROL=1: no drop or undo.
from desk import *

repo = up()
bob = agent(repo, "bob")
create(repo, {"f": "1\n2\n3\n"})
bob.latest()
signed = bob.sign(bob.read("f").splice(1, 2, "bob\n"), message="Bob")
repo.land(repo.read("f").splice(1, 2, "ada\n"), message="Ada")
[conflict] = bob.send(signed).conflicts
if not CONTROL:
    cli("undo", cli("decide", conflict, "--drop")["op"])
bob.latest()
assert len(list(bob.conflicts())) == 1
again = bob.send(signed)
verdict(again.held and len(again.conflicts) == 1, again)
