# Input: LOG is a list in .ogvrules. A program reads it, and Bob appends at once. Two seconds later the program drafts and posts its own entry, with an edit of another file.
# Without the fix: the later entry outranks Bob's and would displace it, so the whole change is held.
# Right: it lands, and the list has both entries.
from desk import *

repo = up()
bob, web, numbers = agent(repo, "bob"), Http(), range(4)
create(repo, {".ogvrules": "LOG=all\n"})
tokens = []
for n in numbers:
    tokens.append(create(repo, {f"{n}/LOG": "start\n", f"{n}/code": "old\n"}).token)
    bob.latest()
    bob.land(bob.read(f"{n}/LOG").append("bob\n"), message="Bob")
time.sleep(2.1)  # An edit's rank goes by whole seconds, and a node reads the rules every two.
for n, at in zip(numbers, tokens):
    texts = {f"{n}/LOG": "start\nweb\n", f"{n}/code": "new\n"}
    _, status, answer = web.land(change=[{"path": path, "at": at, "text": it} for path, it in texts.items()])
    assert status == 200, answer
right = {f"{n}/{path}": it for n in numbers for path, it in [("LOG", "start\nbob\nweb\n"), ("code", "new\n")]}
verdict(until(lambda: right.items() <= tree(repo).items(), 10), tree(repo))
