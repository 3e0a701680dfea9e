# Input: Ada's `ogv undo` exits with 75, and says that the next `sync` sends it again. Her `ogv tag` and `ogv key new` exit with 75 too, though they were saved.
# An admin renews her key. She runs `ogv sync`, and repeats the other two.
# Without the fix: the undo is never sent, and the repeats fail with final errors. Right: the undo lands, and they succeed. CONTROL=1 does not renew the key.
from clusterlab import *
from wires import Relay

c = Cluster(*ONE)
c.import_files({"a": "old\n"})
key, copy = c.key("ada", "--expires", "1h"), c.clone("ada")
put(f"{copy}/a", "mistake\n")
op = cli("land", "-m", "mistake", cwd=copy)["op"]
os.environ["OGV_URL"] = c.url()
relay, admin = Relay(), ogv.connect(c.url())
as_ada = ("--key", key, "--url", relay.url, "--timeout", "2")
tag, new_key = ("tag", "v1"), ("key", "new", f"{ROOT}/bot.key", "--name", "bot", "--agent")
for command in (tag, new_key):
    seen = admin.latest()
    relay.before_answer = lambda _, seen=seen: admin.latest() != seen and relay.answers.clear()
    run(*command, *as_ada)[0] == 75 or unset(f"{command} was confirmed")
    relay.before_answer = lambda _: None
    relay.drop()
# Once the undo is signed and kept, nothing more reaches the node.
is_kept = lambda: any((ROOT / "home/unconfirmed").glob("*/[!.]*"))
relay.before_request = lambda _: is_kept() and relay.requests.clear()
status, answer = run("undo", op, *as_ada)
status == 75 and is_kept() and c.cat("a") == "mistake\n" or unset(f"the undo gave {answer}")
relay.before_request = lambda _: None
relay.drop()
c.cat("a") == "mistake\n" or unset("the undo has arrived")
del os.environ["OGV_URL"]
renewal = ("--name", "ada", "--expires", "8h", "--url", c.url())
CONTROL or cli("key", "grant", json.loads(get(key))["public"], *renewal)
cli("sync", cwd=copy)
repeats = [run(*command, *as_ada) for command in (tag, new_key)]
verdict(c.cat("a") == "old\n" and not any(it[0] for it in repeats), f"a is {c.cat('a')!r};", repeats)
