"""Lists have no final newline. On each side of a partition, an author appends to each, which ends its last line, and reads it.
Some of the pairs are signed in the same millisecond. After the heal, each author adds an entry above that line.
Wrong: an entry lands below the line. Right: all stay above. CONTROL=1: the lists have their final newlines."""

from clusterlab import *

confine()
c, names = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional"), [f"{n}.list" for n in range(30)]
c.fill({".ogvrules": "*.list=all\n"} | dict.fromkeys(names, "first\nlast" + "\n" * CONTROL))
ada, bob = both = c.client("ada", "west-1"), c.client("bob")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
seen = []
for name in names:
    edits = [(who, who.read(name).write("first\nlast\nbelow\n")) for who in both]
    for who, change in [(who, who.sign(edit, message="Append")) for who, edit in edits]:
        who.send(change)
        seen.append((who, who.read(name)))
c.admin("heal")
until_healed(ada, bob)
for who, file in seen:
    who.land(file.splice(1, 1, "above\n"), message="Add")
until_healed(ada, bob)
texts = {text for name, text in tree(ada).items() if name in names}
verdict(texts == {"first\nabove\nabove\nlast\nbelow\nbelow\n"}, texts)
