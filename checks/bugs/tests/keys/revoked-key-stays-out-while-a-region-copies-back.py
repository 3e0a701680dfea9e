"""A key that every region knows to be revoked stays out while a destroyed region is being replaced.

In a `regional` cluster, Eve is granted, 60 MB of work are landed in east, and Eve is revoked. West has all of that. East's three
machines lose their disks, and are started again, by the steps for "A region, with `regional` placement". The node with west's
copy stalls for 2 s just then, which only widens a race that also shows without it. Eve's program keeps trying to read a file
and to land one, through east. This is done up to three times.

Wrong: she gets in. East's nodes serve from empty views, which then get her grant some time before its revocation.
Right: she is always refused.
CONTROL=1 has only one of east's machines lose its disk.
"""

# Known issue: A revoked key can regain access while a destroyed region's replacement nodes copy their history back. [security]

from storelab import *

c = Cluster(3, "regional", ("east", "west"))
east, ada = c.names[:3], c.client("ada")
doors = [Http(c, "eve", node) for node in east]
post = {"operations": doors[0].draft(create=[{"path": "backdoor", "text": "eve\n"}])}
ada.land(ogv.create("plans", "secret\n"), message="work")
for n in range(60):
    ada.land(ogv.create(f"f{n}", "".join(os.urandom(40).hex() + "\n" for _ in range(12000))), message="work")
cli("key", "revoke", "eve", "--url", c.url())
cli("verify", "--url", c.url("west-1"))
copies = until(lambda: [it for it in c.names[3:] if c.metrics(it)["store_bytes"] > 2e7], 30) or unset("no copy")
time.sleep(1)
answers = set()
read = lambda door: answers.add(door("file", path="plans").get("error", {}).get("code", "read"))
write = lambda door: answers.add(told(door("operations", post)))

for _ in range(3):
    c.kill(*east)
    for node in east[: 1 if CONTROL else 3]:
        shutil.rmtree(c.data(node))
    c.signal(signal.SIGSTOP, *copies)
    c.start(*east)
    jobs = [lambda job=job, door=door: job(door) for job in (read, write) for door in doors]
    jobs = [threading.Thread(target=until, args=(job, 10, 0.02)) for job in jobs]
    [job.start() for job in jobs]
    time.sleep(2)
    c.signal(signal.SIGCONT, *copies)
    [job.join() for job in jobs]
    c.wait_ready() or unset("east did not come back")
    if answers & {"read", "saved"}:
        break
"revoked_key" in answers or unset(answers)
verdict(not answers & {"read", "saved"}, sorted(answers), run("cat", "backdoor", "--url", c.url("west-1")))
