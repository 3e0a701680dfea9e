"""An import holds the merges of three branches. One is then kept, and one dropped."""

from rescue import *

NAMES = ("waits", "kept", "dropped")
HELD = sorted((name, "held") for name in NAMES)
ENDED = [("dropped", "closed"), ("kept", "merged")]


def heard_by(*watches):
    """What `ogv watch` tells with these options, all together: of the import, of the decisions, and of both at one look."""

    def heard(since):
        done = [execute("--json", "watch", *it, "--after", since, "--timeout", "2") for it in watches]
        updates = [json.loads(line) for it in done for line in it.stdout.splitlines()]
        return sorted((it["name"], it["event"]) for update in updates for it in update["branches"])

    serve("ada", "bob")
    ada = who("ada")
    ada.land(*(ogv.create(f"{name}/{path}", "old\n") for name in NAMES for path in "ab"), message="Start")
    for name in NAMES:
        ada.start_branch(name, message=name)
        work = ada.on(name)
        work.land(work.read(f"{name}/a").write("ada\n"), ogv.create(f"{name}/new", "ada\n"), message=name)
    cli("bundle", "export", "1.bundle")
    for name in NAMES:
        cli("submit", name)
    cli("bundle", "export", "2.bundle")
    use_restored("1.bundle")
    bob = who("bob")
    for name in NAMES:
        bob.land(*(bob.read(f"{name}/{path}").write("bob\n") for path in "ab"), message="Together")

    start = bob.latest()
    len(cli("bundle", "import", "2.bundle")["held"]) == 3 or unset("the merges are not held")
    first, held = heard(start), bob.latest()
    for name, choice in ("kept", "--keep=admin"), ("dropped", "--drop"):
        cli("decide", cli("conflicts", f"{name}/a")["conflicts"][0]["id"], choice)
    return first, heard(held), heard(start)
