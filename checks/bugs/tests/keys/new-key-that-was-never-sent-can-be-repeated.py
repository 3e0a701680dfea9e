"""The link to the node fails after `ogv key new` has made its file, and before it has signed the grant. It exits with 75.
Wrong: every repeat fails because the file exists, and that key is not granted. Right: the repeat gives a key that works.
`CONTROL=1` fails the link once the grant is signed."""

from wires import *

confine()
up()
new_key("lead", "--agent", "--can-grant")
relay, command = Relay(), ("key", "new", ROOT / "k.key", "--name", "k", "--agent")
is_signed = lambda: any(it.is_file() for it in (ROOT / "home/repeatable").rglob("*"))
is_time = is_signed if CONTROL else (ROOT / "k.key").exists
relay.before_request = lambda _: is_time() and relay.requests.clear()
status, answer = run(*command, "--url", relay.url, "--timeout", "5", who="lead")
status == 75 or unset(answer)
again = run(*command, who="lead"), run("ls", who="k")
verdict(all(status == 0 for status, _ in again), again)
