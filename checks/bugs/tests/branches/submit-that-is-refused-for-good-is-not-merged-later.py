"""A repeated `submit` fails with status 1 and "cannot be merged", and then its first try is merged.
Promise: after status 75 the same command says what became of the first try (commands.md). "A client that is refused for good must be able
to rely on it: the operation will not turn up later" (requests.md).
Steps: one node. Bob submits an approved branch. The last request of that is stuck in the network, so he gets status 75. Eve lands on the
branch. Bob runs the command again, and the stuck request arrives after that.
Wrong: the repeat is refused for good, as the branch needs an approval. Main then has Bob's work.
Right: the repeat succeeds or stays retryable, or else main never gets the work. CONTROL=1: Eve does not land."""

from wires import *

ada = up()
ada.land(ogv.create("src/f", "old\n"), message="Start")
cli("protect", "src")
bob, eve = agent(ada, "bob"), agent(ada, "eve")
bob.start_branch("fix"), bob.on("fix").land(ogv.create("src/bob", "bob\n"), message="Fix")
ada.latest(), ada.approve("fix")

relay = Relay()
relay.between_steps(ada, relay.requests.clear)  # The merge's parts are saved, and its claim is held up.
shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
is_merged = lambda: ada.latest() and "src/bob" in [it.path for it in ada.ls()]
status, answer = run("submit", "fix", "--timeout", "5", "--url", relay.url, who="bob")
status == 75 and not is_merged() or unset(f"the first submit gave {answer}")

CONTROL or eve.latest() and eve.on("fix").land(ogv.create("src/eve", "eve\n"), message="More")
status, answer = run("submit", "fix", who="bob")
relay.open()
verdict(status in (0, 75) or not lab.until(is_merged, 10), f"the repeat gave {status}:", answer, "; merged:", is_merged())
