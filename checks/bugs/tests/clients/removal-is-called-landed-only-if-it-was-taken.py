"""Bob's removal of a line is held, on main and on a branch. Ada merges by hand, and only removes another line. Her decision
has no `ogv.treats`, as those of 0.5 have none: her own labels leave no room. She then keeps all of a line that he removes.
And a bot merges an edit of Bob's by words.

Wrong: Bob is told that his removal has landed, or that the bot's merge was by hand.
Right: it is not called landed, and what the bot has merged has landed."""

from desk import *

ada = up()
bob, got = agent(ada, "bob"), {}
create(ada, {"main": "1\n2\n3\n4\n5\n", "work": "1\n2\n3\n4\n5\n", "words": "one and two and three\n"}), ada.start_branch("work")
full = [f"--label=k{n}=v" for n in range(63)]
for name in "main", "work":
    bob.latest()
    hers, his = ada.on(name), bob.on(name)
    file = his.read(name)
    hers.land(hers.read(name).replace("3", "ada"), message="Hers")
    landed = his.land(file.replace("3\n", ""), message="His")
    need(landed.held, "it is not held")
    put("merged", "1\n2\nada\n5\n")
    merge = cli("decide", landed.conflicts[0], "--file", "merged", "--branch", name, "--at", ada.latest(), *full)["op"]
    his.latest()
    outcome = his.wait(landed, timeout=60)
    got[name] = outcome.held and outcome.files[0].merged_in == merge
    file = his.read(name)
    hers.latest(), hers.land(hers.read(name).replace("ada", "again"), message="Hers")
    landed = his.land(file.replace("ada\n", ""), message="His")
    hers.latest(), hers.decide(hers.conflicts()[0], keep_all=True), his.latest()
    got[f"all on {name}"] = his.wait(landed, timeout=60).held and "again" in his.read(name).text

file = bob.read("words")
ada.land(ada.read("words").replace("one", "1"), message="Hers")
landed = bob.land(file.replace("three", "3"), message="His")
need(landed.held, "it is not held")
said = cli("resolve", "--once", "words=words")
need(tree(bob)["words"] == "1 and two and 3\n", said)
got["bot"] = not bob.wait(landed, timeout=60).held
verdict(all(got.values()), got)
