# Input: a node with --cache-mib 16, and `CHANGELOG.md=all` in .ogvrules. Ann and Bob each add a line to 2,000 changelogs, Bob with each_file.
# Wrong: the node keeps about 1,500 of Bob's entries. The others stay held, and it never comes back to them.
# Right: all are kept with no bot, as with the default cache (CONTROL=1). The size of a cache should change no answer.
from clusterlab import *

cluster = Cluster(*PATIENT, *ONE, env={} if CONTROL else {"OGV_CACHE_MIB": "16"})
ann, bob = cluster.client("ann"), cluster.client("bob")
paths = [f"package{number}/CHANGELOG.md" for number in range(2000)]
ann.land(
    ogv.create(".ogvrules", "CHANGELOG.md=all\n"),
    *(ogv.create(path, "# Changes\n") for path in paths),
    message="base",
)
time.sleep(2.2)
bob.latest()
stale = bob.read_many(paths)
ann.land(*(file.append("- ann\n") for file in ann.read_many(paths)), message="ann")
bob.land(*(file.append("- bob\n") for file in stale), message="bob", each_file=True)
count, since = None, time.time()
while count != 0 and time.time() - since < 20:
    time.sleep(1)
    ann.latest()
    now = len(ann.conflicts())
    count, since = now, since if now == count else time.time()
verdict(
    count == 0,
    f"{sum('- bob' in file.text for file in ann.checkout())} of 2000 entries are kept, and {count} conflicts stay open",
)
