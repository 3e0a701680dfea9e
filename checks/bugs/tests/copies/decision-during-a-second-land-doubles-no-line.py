"""Bob's change to two files is held. He merges it, puts his line further down, and lands, just as Ada keeps the first.

What is right: at every offset between the two, each of his lines ends in its file once.
With CONTROL=1, the decision is over before the second land begins.
"""

from desk import *

ada = up_for_second_lands()
for f, g, copy, output in second_lands(ada):
    said = [output.split()[0]]
    if said != ["Landed"]:
        if cli("sync", "--merge", cwd=copy)["merge"]:
            print(f, said, "markers")
            continue
        said.append(execute("land", "-m", "Third", cwd=copy).stdout.split()[0])
    text = tree(ada, f)[f].split()
    print(f, said, text, len(ada.conflicts(f)))
    if text.count("BOB") != 1 or tree(ada, g)[g] != "g\nbob\n":
        verdict(False, said, text, tree(ada, g))
verdict(True)
