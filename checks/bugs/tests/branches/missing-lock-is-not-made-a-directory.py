"""`--allow-write` names Cargo's lock, which is missing, as its user has not run Cargo yet.
Right: no directory is made there, and the branch is not blamed. `CONTROL=1` has the file."""

from desk import *

ada, home = up(), ROOT / "ci-home"
create(ada, {"a": "a\n"}), new_key("ci", "--agent")
ada.start_branch("b"), ada.on("b").land(ogv.create("b", "b\n"), message="Add")
lock = home / ".cargo/.package-cache"
put(home / ".cargo/config.toml", ""), CONTROL and put(lock, "")
allowed = "--allow-write", home / ".cargo/registry", "--allow-write", lock, "--allow-read", home / ".cargo/config.toml"
test = "sh", "-c", ": >> ~/.cargo/.package-cache"
done = execute("--key", ROOT / "ci.key", "test", "b", "--as", "unit", *allowed, "--", *test, env={"HOME": str(home)})
verdict(not lock.is_dir() and "fails" not in done.stdout, done.stdout, done.stderr)
