# Input: the clock of one node of three is an hour ahead (it raises its alarm). The operator sets it right, as the manual says. Later it jumps ahead again.
# The bug was: after each step the node is an hour out for up to 20 s. An expired key reads and writes again; a good key gets the final `forbidden`; HTTP gets the final `bad_signature`; stamps are an hour out for good.
# Right: a node with a wrong clock "goes by the clocks of the others", and setting it right does no harm.
from storelab import *

library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or unset("libfaketime is not installed")


def set_clock(offset):
    with open(f"{ROOT}/clock.new", "w") as file:
        file.write("+0" if CONTROL else offset)
    os.rename(f"{ROOT}/clock.new", f"{ROOT}/clock")


def attempt(repo, path):
    try:
        repo.land(ogv.create(path, "text\n"), message="add")
        return "landed"
    except ogv.Error as error:
        return "retryable" if error.retryable else error.code


cluster = Cluster(start=False)
set_clock("+1h")
cluster.env["east-1"] = {
    "LD_PRELOAD": library[0],
    "FAKETIME_TIMESTAMP_FILE": f"{ROOT}/clock",
    "FAKETIME_NO_CACHE": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "DONT_FAKE_MONOTONIC": "1",
}
cluster.start("west-1", "north-1")
time.sleep(1)
cluster.start("east-1")
cluster.wait_ready() or unset("the cluster did not start")
CONTROL or until(lambda: cluster.metrics("east-1")["alarms"], 60) or unset("no alarm")
ada, faults = cluster.client("ada"), []
ada.new_key(f"{ROOT}/brief.key", name="brief", expires=2)
ada.new_key(f"{ROOT}/good.key", name="good", expires=1800)
brief, good, program = (
    cluster.client("brief", timeout=3),
    cluster.client("good", timeout=3),
    Http(cluster, "ada", "east-1"),
)
time.sleep(3)
attempt(brief, "a") == "forbidden" and attempt(good, "b") == "landed" or unset(
    "the keys do not work as granted"
)

set_clock("+0")
for n in range(3):  # The first answer moves the client's own idea of the time.
    attempt(ada, f"c{n}")
    if attempt(brief, f"d{n}") == "landed":
        faults.append("an expired key has landed a change")
        break
if (
    abs(wrong := ada.blame("c0")[0].stamp / 1000 - time.time()) > 60
    or abs(wrong := ada.blame(f"c{n}")[0].stamp / 1000 - time.time()) > 60
):
    faults.append(f"a change is stamped {wrong:+.0f} s from now")
if not (error := program("latest").get("error", {"retryable": True}))["retryable"]:
    faults.append(f"HTTP got the final error {error['code']}")

until(lambda: "error" not in program("latest"), 30, 0.5) or unset(
    "the node never came back to the right time"
)
set_clock("+1h")
if (got := attempt(good, "e")) not in ("landed", "retryable"):
    faults.append(f"a key with half an hour left got the final error {got}")
verdict(not faults, faults or "the clock's steps did no harm")
