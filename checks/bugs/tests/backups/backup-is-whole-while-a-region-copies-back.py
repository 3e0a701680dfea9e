"""A backup has all that survives, or fails, also just after a destroyed region has been replaced.

A `regional` cluster has 20 files of east's, which west has long since copied. East's three machines lose their disks, and are
started again, by the steps for "A region, with `regional` placement". The node with west's copy stalls for 3 s just then, which
only widens a race that also shows without it. A backup job and a reader, which keep trying, reach east as it starts.

Wrong: `bundle export` succeeds with a bundle of the genesis alone, and `ls` lists no file, or only some, with no warning.
The empty seats vouch for their group before they have heard what its copies hold.
Right: each has all the work, or fails, or the read warns.
CONTROL=1 restarts east with its disks.
"""

# Known issue: Just after a destroyed region is replaced, `bundle export` can write an empty backup and `ls` can miss files, with no warning. [wrong answer]

from storelab import *

c = Cluster(3, "regional", ("east", "west"))
east, ada = c.names[:3], c.client("ada")
for n in range(20):
    ada.land(ogv.create(f"f{n}", os.urandom(100_000).hex()), message="work")
count = cli("verify", "--url", c.url("west-1"))["operations"]
copies = until(lambda: [it for it in c.names[3:] if c.metrics(it)["store_bytes"] > 2e6], 30) or unset("no copy")
time.sleep(1)
wrong = set()


def back_up():
    status, _ = run("bundle", "export", "backup", "--force", "--url", c.url(), "--timeout", "2")
    if not status and (found := cli("replay", "backup")["operations"]) < count:
        wrong.add(f"a backup has {found} of {count} operations")


def read():
    done = execute("ls", "--url", c.url(), "--timeout", "2")
    if not done.returncode and "warning" not in done.stderr and (found := len(done.stdout.split())) < 20:
        wrong.add(f"ls has {found} of 20 files")


c.kill(*east)
for node in () if CONTROL else east:
    shutil.rmtree(c.data(node))
c.signal(signal.SIGSTOP, *copies)
c.start(*east)
jobs = [threading.Thread(target=until, args=(job, 8, 0.02)) for job in (back_up, read)]
[job.start() for job in jobs]
time.sleep(3)
c.signal(signal.SIGCONT, *copies)
[job.join() for job in jobs]
c.wait_ready() and cli("verify", "--url", c.url())["operations"] == count or unset("east did not get it back")
verdict(not wrong, sorted(wrong))
