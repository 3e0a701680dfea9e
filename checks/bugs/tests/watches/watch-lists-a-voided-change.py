"""`watch` leaves out a file whose bytes have changed, when a published change is voided.

Input: Ada and Bob each publish a change to shared.txt and to a file of their own, in two clusters. Hers is imported into his
and voided, so her own file goes back to its old text.
Wrong: a watcher who has seen the loser's change is never told that this file has changed again.
Right: each file that `diff` lists between two of a watcher's tokens is among the `changes` of that update.
"""

from clusterlab import *

own, copy = start_apart(["shared.txt", "ada.txt", "bob.txt"])
ada, bob = copy.client("ada"), own.client("bob")
for name, who in (("ada", ada), ("bob", bob)):
    who.land(*(who.read(f"{it}.txt").write(f"by {name}\n") for it in ("shared", name)), message=name)
last = ada.land(ogv.create("last", ""), message="last").op
ada = meet(own, copy)
since = ada.at(last).token
texts = ada.at(since).read("ada.txt").text, tree(ada)["ada.txt"]
texts == ("by ada\n", "old\n") or unset(texts)
updates = list(ada.watch(after=since, timeout=3))
told = sorted({it.after.path for update in updates for it in update.changed})
differ = sorted(it.after.path for it in ada.diff(since, updates[-1].token))
verdict("ada.txt" in differ and set(differ) <= set(told), f"diff lists {differ}, and watch lists {told}")
