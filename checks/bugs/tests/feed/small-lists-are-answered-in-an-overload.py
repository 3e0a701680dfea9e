# Runs alone: it measures a load.
"""One node shares two cores with a fleet that overloads it, and with four searches.
Wrong: the conflicts, a checkout or the log of a tiny folder wait for as long as the load lasts, though reads are quick.
Right: each is answered within 10 s. CONTROL=1 makes the load light.
"""

from storelab import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
c = Cluster(regions=("east",))
ada = c.client("ada", timeout=60)
text = lambda n: "".join(f"line {n} {k} some text here {k * n}\n" for k in range(200))
for folder in range(6):
    ada.land(*(ogv.create(f"many/{folder}/{n}", text(n)) for n in range(500)), message="start")
ada.land(ogv.create("small/a", "a\n"), message="start")
for n in range(50):
    ada.land(ada.read("small/a").append(f"{n}\n"), message="edit")
load = f"--rate {50 if CONTROL else 900} --seconds 40 --files 2000 --shape fleet --no-digests"
spawn(OGV, "bench", "--url", c.url(), *load.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(8)
calls = {
    "conflicts": lambda it: list(it.conflicts("small")),
    "checkout": lambda it: it.checkout("small"),
    "log": lambda it: list(it.log("small/a")),
}
searches, began = {n: lambda it: list(it.grep(r"\d{9}\s\w", "many")) for n in range(4)}, {}


def repeat(name, call):
    client = c.client("ada", timeout=60)
    while True:
        began[name] = time.time()
        with contextlib.suppress(ogv.Error):
            call(client)
        time.sleep(0.3)


for pair in (calls | searches).items():
    threading.Thread(target=repeat, args=pair, daemon=True).start()
late = until(lambda: [it for it in calls if it in began and time.time() - began[it] > 10], 28)
verdict(not late, "waiting for over 10 s:", late)
