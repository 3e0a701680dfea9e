"""Main fails `docs`, which a rule asks only of the second of two branches. The first passes its own test, and is merged.
Wrong: the second is blamed, and stays out once main is mended. Right: it is told that main fails too, and is merged then,
although main now fails the other test."""

from desk import *

ada = up()
create(ada, {"src/a": "a\n", "docs/a": "a\n", "broken": "yes\n"})
cli("protect", "src", "--test", "unit", "--tester", "ada")
cli("protect", "docs", "--test", "docs", "--tester", "ada")
bob = ogv.connect(key=new_key("bob"))
for name in ("src", "docs"):
    bob.start_branch(name)
    create(bob.on(name), {f"{name}/b": "b\n"})
    cli("approve", name)
queue = lambda unit: cli(
    "queue", "--once", "--jobs", 2, "--test", unit, "--test", "docs=! grep -q yes broken"
)
first = queue("unit=true")
need([it["name"] for it in first["merged"]] == ["src"], first)
ada.land(ada.read("broken").replace("yes", "no"), message="Mend")
second = queue("unit=false")
verdict("main" in first["failed"][0]["message"] and "docs/b" in tree(ada), first, second)
