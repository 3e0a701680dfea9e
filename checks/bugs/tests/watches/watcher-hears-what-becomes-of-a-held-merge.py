"""An import holds the merges of three branches. One is then kept and one dropped, while programs watch each, or all, or look only afterwards.
Wrong: a watcher misses how one ends, or hears `merged` of one that was dropped. Right: `held`, and then `merged` or `closed`."""

from rescue import *

serve("ada", "bob")
ada, names = who("ada"), ("waits", "kept", "dropped")
ada.land(*(ogv.create(f"{name}/{path}", "old\n") for name in names for path in "ab"), message="Start")
for name in names:
    ada.start_branch(name, message=name)
    work = ada.on(name)
    work.land(work.read(f"{name}/a").write("ada\n"), ogv.create(f"{name}/new", "ada\n"), message=name)
cli("bundle", "export", "1.bundle")
for name in names:
    cli("submit", name)
cli("bundle", "export", "2.bundle")
use_restored("1.bundle")
bob = who("bob")
for name in names:
    bob.land(*(bob.read(f"{name}/{path}").write("bob\n") for path in "ab"), message="Together")


def heard(since, *which):
    lines = execute("--json", "watch", *which, "--after", since, "--timeout", "2").stdout.splitlines()
    return sorted((it["name"], it["event"]) for line in lines for it in json.loads(line)["branches"])


def by_each_and_by_all(since):
    return [sorted(it for name in names for it in heard(since, "--branch", name)), heard(since, "--branches")]


start = bob.latest()
len(cli("bundle", "import", "2.bundle")["held"]) == 3 or unset("the merges are not held")
first, held = by_each_and_by_all(start), bob.latest()
for name, choice in ("kept", "--keep=admin"), ("dropped", "--drop"):
    cli("decide", cli("conflicts", f"{name}/a")["conflicts"][0]["id"], choice)
second, both = by_each_and_by_all(held), by_each_and_by_all(start)
ended = [("dropped", "closed"), ("kept", "merged")]
wanted = [sorted((name, "held") for name in names)] * 2, [ended] * 2, [[*ended, ("waits", "held")]] * 2
verdict((first, second, both) == wanted, first, second, both)
