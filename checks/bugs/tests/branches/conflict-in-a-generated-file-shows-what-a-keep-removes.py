"""A branch changes the first line of a generated file. On main, Ann and Cy each change another line. The branch's side is kept and submitted.
Right: the listing shows each line that the keep removes, and its author. CONTROL=1: the two change lines next to the branch's."""

from story import *

ann, bob, cy, dee = start(["ann", "bob", "cy", "dee"])
admin().land(ogv.create(".ogvrules", "*.lock=whole\n"), message="Rules")
for who in (ann, bob, cy):  # A client's rules may be a minute old.
    who.repo = ogv.connect(key=who.key)
pins = lambda **new: [f"{name}={new.get(name, 1)}\n" for name in "abcdefghijklmnop"]
admin().land(ogv.create("x.lock", "".join(pins())), message="Start")
admin().start_branch("work")
on = lambda who: who.repo.latest() and who.repo.on("work")
on(bob).land(on(bob).read("x.lock").write("".join(pins(a=2))), message="Raise a")
first, second = "bc" if CONTROL else "hp"
ann.land(read("x.lock").write("".join(pins(**{first: 7}))))
cy.land(read("x.lock").write("".join(pins(**{first: 7, second: 9}))))

listing = execute("conflicts", "--branch", "work", who="dee").stdout
print(listing)
[conflict] = on(dee).conflicts()
result = dee.run("decide", conflict.id, "--keep", "bob", "--branch", "work")
"error" in result or dee.run("submit", "work")
gone = [(who, line) for who, line in [("ann", f"{first}=7"), ("cy", f"{second}=9")] if line not in text("x.lock")]
unseen = [(who, line) for who, line in gone if line not in listing or f" {who} " not in listing]
lab.verdict(not unseen, "gone from main, and never shown:", unseen)
