"""On a branch, Al moves `5` to the top and adds a line there. Bob's move of it to the second place is held. Ada keeps Bob's side.
Wrong: `5` is in the file twice. The result names it. Right: a decision "never doubles a line" (concepts.md), or it is refused.
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
text = lambda words: "".join(f"{it}\n" for it in words.split())
name, ada, al, bob = three_authors(main)
create(main, {"f": text("1 2 3 4 5 6 7 8")})
al.latest(), bob.latest()
edits = al.read("f").write(text("5 AL 1 2 3 4 6 7 8")), bob.read("f").write(text("1 5 2 3 4 6 7 8"))
for who, edit in zip((al, bob), edits, strict=True):
    who.latest()
    who.land(edit, message="Edit")
ada.latest()
[conflict] = ada.conflicts()
with contextlib.suppress(ogv.Error):
    print(ada.decide(conflict, keep="bob").left)
words = tree(ada)["f"].split()
verdict(words.count("5") == 1, words)
