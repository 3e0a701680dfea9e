"""A queue runs under a key that expires, and the key is renewed in good time. The first branch that comes after the old
grant has ended fails its test. A good branch follows it.
Wrong: the queue exits with "the key has expired", so no failure is recorded and nothing more is merged.
Right: it goes on under the new grant, blames the first branch and merges the second.
With CONTROL=1 the first grant lasts for an hour."""

# Known issue: A running queue can exit with "the key has expired" even though its key was renewed in time. [crash or hang]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob = c.client("ada"), c.client("bob")
ada.land(ogv.create("src/app", "app\n"), message="Start")
new_key("ci", "--agent", "--expires", "1h" if CONTROL else "6s")
ends = time.monotonic() + 6
cli("protect", "src", "--test", "unit", "--tester", "ci")
options = "src", "--as", "unit", "--key", ROOT / "ci.key", "--", "test", "!", "-e", "src/bad"
queue = spawn(OGV, "queue", *options, stdout=open(ROOT / "said", "w"), stderr=subprocess.STDOUT)


def offer(name):
    ada.start_branch(name), ada.on(name).land(ogv.create(f"src/{name}", "line\n"), message=name)
    cli("approve", name, who="bob")


offer("first")
until(lambda: "src/first" in tree(ada), 5) or unset("the queue did not start in time")
renew_key("ci", "--agent")
time.monotonic() < ends - 0.5 or unset("the key was not renewed in time")
time.sleep(ends + 1 - time.monotonic())

offer("bad")
until(lambda: queue.poll() is not None or cli("branch", "bad")["tests"], 30)
offer("good")
until(lambda: queue.poll() is not None or "src/good" in tree(ada), 30)
verdict("src/good" in tree(ada), "the queue's status is", queue.poll(), get(ROOT / "said"))
