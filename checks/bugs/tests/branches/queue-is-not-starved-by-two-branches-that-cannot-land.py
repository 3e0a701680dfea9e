"""`src` and `lib` each have a rule, a tester and a queue, as docs/queue.md advises. The test of `src` takes 7 s, and `lib` is busy.
The two oldest approved branches change both directories, so neither queue can merge them. A good branch changes only `src`.
Wrong: the queue of `src` tests those two in turn for good, and never gets to the third. Right: it merges that within 13 tests.
With CONTROL=1 only one branch changes both."""

# Known issue: Two branches that each span two queues' paths can be retested endlessly, keeping a good branch behind them from merging. [crash or hang]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob = c.client("ada"), c.client("bob")
ada.land(ogv.create("src/app", "app\n"), ogv.create("lib/app", "app\n"), message="Start")
for top in "src", "lib":
    new_key(f"ci-{top}", "--agent")
    cli("protect", top, "--test", "unit", "--tester", f"ci-{top}")


def offer(name, *tops):
    ada.start_branch(name)
    ada.on(name).land(*(ogv.create(f"{top}/{name}", "line\n") for top in tops), message=name)
    bob.latest(), bob.approve(name)


def queue(top, test):
    options = top, "--as", "unit", "--key", ROOT / f"ci-{top}.key", "--", "sh", "-c", test
    return spawn(OGV, "queue", *options, stdout=open(ROOT / f"{top}.said", "w"), stderr=subprocess.STDOUT)


for name in ["wide1"] if CONTROL else ["wide1", "wide2"]:
    offer(name, "src", "lib")
offer("good", "src")
put("tests", "")
queues = queue("lib", "true"), queue("src", f"echo $(ls src) >>{ROOT}/tests; sleep 7")
tests = lambda: [line.removeprefix("app ") for line in get(ROOT / "tests").splitlines()]
for n in range(150):
    offer(f"small{n}", "lib")
    time.sleep(1)
    if "src/good" in tree(ada) or len(tests()) > 13:
        break
all(it.poll() is None for it in queues) and "lib/small0" in tree(ada) or unset("the queues did not run")
verdict("src/good" in tree(ada), "it tested", tests(), "and said", repr(get(ROOT / "src.said")))
