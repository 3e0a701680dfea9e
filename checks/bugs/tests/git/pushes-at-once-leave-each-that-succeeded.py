"""Three commits, each with an entry and a file, are pushed to one branch at the same time. That is done twelve times.
Right: the branch has all of each push that succeeded, and of the one before them. To push the last again makes it ready, and
main gets each entry once."""

from pushing import *

ada = start({"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
bob = Clone("bob")


def add(name):
    return name, bob.commit({"NEWS": (bob.dir / "NEWS").read_text() + f"{name}\n", name: f"{name}\n"})


for attempt in range(int(os.environ.get("STEPS", 12))):
    export(), bob.start_over()
    name, commits = f"fix-{attempt}", [add(f"{attempt}-{it}") for it in range(4)]
    bob.push(f"{commits[0][1]}:refs/heads/{name}")
    pushes = [bob.start("push", "origin", f"{tip}:refs/heads/{name}") for _, tip in commits[1:]]
    said = [(it.communicate(timeout=100)[0], it.returncode) for it in pushes]
    last = max(place for place, (_, status) in enumerate([("", 0), *said]) if status == 0)
    files = tree(ada.on(name))
    expect(all(it in files and it in files["NEWS"].split() for it, _ in commits[: last + 1]), said, files)
    print([status for _, status in said], [it["kind"] for it in cli("branch", name)["needs"]])
    bob.push(f"HEAD:{name}"), cli("submit", name)
    expect(tree(ada)["NEWS"] == (bob.dir / "NEWS").read_text(), said, tree(ada))
verdict(open_branches() == [], open_branches())
