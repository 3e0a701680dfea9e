"""On a branch, Al moves `5` down past `6`, and adds a line where it was. Bob's edit below `6` is held. Ada keeps Bob's side.
Wrong: `5` is nowhere in the file, though neither side removed it. The result names it.
Right: "A line that was only moved is not lost" (conflicts.md), or the keep is refused. With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
text = lambda words: "".join(f"{it}\n" for it in words.split())
name, ada, al, bob = three_authors(main)
create(main, {"f": text("1 2 3 4 5 6 7 8")})
al.latest(), bob.latest()
edits = al.read("f").write(text("1 2 3 4 AL 6 5 7 8")), bob.read("f").write(text("1 2 3 4 5 6 BOB 7 8"))
for who, edit in zip((al, bob), edits, strict=True):
    who.latest()
    who.land(edit, message="Edit")
ada.latest()
[conflict] = ada.conflicts()
with contextlib.suppress(ogv.Error):
    print(ada.decide(conflict, keep="bob").left)
words = tree(ada)["f"].split()
verdict(words.count("5") == 1, words)
