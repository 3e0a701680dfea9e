"""An agent's `ogv land` is saved, but exits with 75. Its key expires, and it runs the command again.
Wrong: that is refused for good, like a land that saved nothing, though the edit is in the tree. Right: it succeeds, or
its error speaks of the earlier land. `CONTROL=1` gives the key an hour."""

from wires import *

confine()
repo = up()
repo.land(ogv.create("f", "old\n"), message="Add")
cli("clone", os.environ["OGV_URL"], "w"), put("w/f", "new\n")
new_key("bot", "--agent", "--expires", "1h" if CONTROL else "20s")
relay, land, how = Relay(), ("land", "-m", "Edit"), {"cwd": ROOT / "w", "who": "bot"}
is_saved = lambda: repo.latest() and repo.read("f").text == "new\n"
relay.before_answer = lambda _: is_saved() and relay.answers.clear()
status, answer = run(*land, "--url", relay.url, "--timeout", "5", **how)
status == 75 and is_saved() or unset(answer)
CONTROL or lab.until(lambda: run("ls", who="bot")[0] == 1, 60, 0.5) or unset("the key does not expire")
status, answer = run(*land, **how)
verdict(status == 0 or "land" in answer["error"]["message"], status, answer)
