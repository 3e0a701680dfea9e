"""Bob pushes an entry to a branch, and then mends a typo in it. Ada adds her own on main, before or after that.
Wrong: the branch has a conflict. Right: main gets both entries. CONTROL=1 leaves the first push out."""

from pushing import *

OLD = "# Changes\n- old\n"
ada = start({".ogvrules": "before=all\nafter=all\n", "before": OLD, "after": OLD})
bob, wrong = Clone("bob"), {}
for name in "before", "after":
    hers = lambda: ada.land(ada.read(name).append("- Ada's\n"), message="Entry")
    bob.start_over(), bob.commit({name: OLD + "- typpo\n"})
    CONTROL or bob.push(f"HEAD:{name}")
    name == "before" and hers()
    bob.commit({name: OLD + "- typo\n"}), bob.push(f"HEAD:{name}")
    name == "after" and hers()
    said = run("submit", name)[1]
    if sorted(tree(ada)[name].splitlines()[2:]) != ["- Ada's", "- typo"]:
        wrong[name] = str(said)[:150]
verdict(not wrong, wrong)
