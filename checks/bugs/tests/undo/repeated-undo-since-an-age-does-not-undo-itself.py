"""Bob takes back his own recent work with `undo --author bob --since AGE`. That exits with 75, so he runs it again, when the
work is older than AGE and the undo is not.
Wrong: the repeat undoes the undo, and says `Landed`. The bad line is in the tree. Right: it changes nothing more.
`CONTROL=1` gives the same moment as a time."""

from wires import *

confine()
repo = up()
repo.land(ogv.create("f", "good\n"), message="Add")
bob, relay = agent(repo, "bob"), Relay()
since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1)) if CONTROL else "20s"
bob.land(bob.read("f").write("bad\n"), message="Break it")
text = lambda: repo.latest() and repo.read("f").text
time.sleep(10)
undo = "undo", "--author", "bob", "--since", since
before = repo.latest()
relay.before_answer = lambda _: repo.latest() != before and relay.answers.clear()
status, answer = run(*undo, "--url", relay.url, "--timeout", "5", who="bob")
status == 75 or unset(answer)
until(lambda: not cli("log", "--grep", "Break it", "--since", "20s")["operations"], 60)
status, answer = run(*undo, who="bob")
verdict(status == 0 and text() == "good\n", f"status {status}, and f is {text()!r}", answer)
