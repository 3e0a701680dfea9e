"""One branch's test starts a helper in a session of its own, and kills its parent. The helper keeps removing the file that breaks the
next branch. Right: the helper ends with its test, so the broken branch is not merged. `CONTROL=1`: the test only fails."""

from desk import *

ada = up()
create(ada, {"src/check.sh": "! test -e src/broken\n"})
new_key("ci", "--agent"), new_key("bob")
cli("protect", "src", "--test", "unit", "--tester", "ci")
FIRST = f"""setsid sh -c 'touch began; for n in $(seq 3000); do rm -f src/broken; sleep 0.01; done' </dev/null >/dev/null 2>&1 &
until test -e began; do sleep 0.01; done
{"exit 1" if CONTROL else "kill -KILL $PPID"}
"""
for name in ("first", "second"):
    ada.latest(), ada.start_branch(name)
    on = ada.on(name)
    on.land(on.read("src/check.sh").write(FIRST) if name == "first" else ogv.create("src/broken", "x\n"), message=name)
    cli("approve", name, who="bob")
said = cli("--key", ROOT / "ci.key", "queue", "--once", "--as", "unit", "--", "sh", "-c", "sleep 2; exec sh src/check.sh")
"first" in [it["name"] for it in said["failed"]] or unset(said)
verdict("src/broken" not in tree(ada), "merged:", said["merged"], "main has", list(tree(ada)))
