# Input: regional placement. Two of east's three seats are down, so east-1 answers reads and refuses writes. Clients in east and west land changes to two files.
# Without the fix: a change is listed again and again, until the 24th attempt or the timeout.
# Right: east is the home of claims, so each is refused at once, and an edit of one file then lands. CONTROL=1 kills east-1 too.
from storelab import *

c = Cluster(each=[3, 1, 1], placement="regional")
admin = c.client("founder", "west-1", timeout=20)
create_apart(admin, {name: "old\n" for name in "ab"})
ada = c.client("ada", timeout=20)
ada.land(ogv.create("first", ""), message="at home")
until(lambda: admin.latest() and admin.complete and admin.find("first"), 30) or unset("west lacks it")
c.kill("east-2", "east-3", *(["east-1"] if CONTROL else []))
until(lambda: admin.latest() and not admin.complete, 60) or unset("east is still heard")
time.sleep(5)  # Every node gives up on it.
told = []
for n, repo in enumerate((ada, admin)):
    began = time.time()
    try:
        told.append(repo.land(*(repo.read(name).write("new\n") for name in "ab"), message="two files"))
    except ogv.Error as error:
        told.append(
            (error.code, time.time() - began < 10, repo.land(ogv.create(f"{n}", ""), message="one").held)
        )
verdict(told == [("no_majority", True, False)] * 2 and admin.read("a").text == "old\n", told)
