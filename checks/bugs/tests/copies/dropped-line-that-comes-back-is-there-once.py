# Input: Bob's insertion is held, and he merges it here. It is dropped, and he syncs. The drop is undone, all is kept, and he syncs and lands.
# Wrong: his line is in the tree twice. Right: once. If he has taken it out of his file meanwhile, the line that was kept stays.
from single import *

serve(); key("bob"); repo, wrong = ogv.connect(), {}
cases = {  # what he merges it to, what he has after the drop, and what must land
    "first": ("bob ada", "bob ada", "bob ada"),
    "last": ("ada bob", "ada bob", "ada bob"),
    "removed": ("bob ada", "ada", "ada bob"),
    "discarded": ("bob ada", None, "ada bob"),
}
for name, (merged, later, right) in cases.items():
    text = lambda middle, end="6": "".join(f"{line}\n" for line in f"1 2 {middle} 3 4 5 {end}".split())
    repo.land(ogv.create(name, text("")), message="Start"); w = clone("w-" + name, "--key", ROOT / "bob.key")
    repo.land(repo.read(name).write(text("ada")), message="First"); put(w / name, text("bob"))
    id = cli("land", "-m", "Second", cwd=w)["conflicts"][0]; cli("sync", "--merge", cwd=w); put(w / name, text(merged))
    repo.latest(); drop = repo.decide(repo.conflict(id), drop=True); cli("sync", "--merge", cwd=w)
    later or cli("sync", "--discard", name, cwd=w)
    put(w / name, text(later or "ada", "end"))
    repo.undo(drop.op); repo.decide(repo.conflicts(name)[0], keep_all=True)
    cli("sync", "--merge", cwd=w); run("land", "-m", "Second", cwd=w); repo.latest()
    if (got := repo.read(name).text) != text(right, "end"): wrong[name] = got.split()
verdict(not wrong, wrong)
