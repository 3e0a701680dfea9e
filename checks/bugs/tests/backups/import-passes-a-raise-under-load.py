# Needs version 0.1.
# Input: a repository of 0.1 is backed up. Its level is raised while clients land at every node. A later backup is imported into a copy of the first.
# Right: one run imports all. CONTROL=1 raises the level before the clients start.
from storelab import *

cluster = Cluster(1, binary=OLD)
cli("bundle", "export", "first", "--url", cluster.url(), binary=OLD)
cluster.binary = OGV
cluster.kill(*cluster.names)
cluster.start(*cluster.names)
cluster.wait_ready() or unset("it did not start")
upgrade = lambda: (cli("cluster", "upgrade", cluster.dir), time.sleep(1))
done = threading.Event()


def work(node):
    repo = ogv.connect(cluster.url(node))
    while not done.wait(0.001):
        repo.land(ogv.create(os.urandom(8).hex(), "text\n"), message="load")


CONTROL and upgrade()
workers = [threading.Thread(target=work, args=(node,)) for node in cluster.names]
[it.start() for it in workers]
time.sleep(1)
upgrade()
done.set()
[it.join() for it in workers]
cli("bundle", "export", "second", "--url", cluster.url())
copy = cluster_up("copy", "--restore", ROOT / "first", *ONE)[0]["url"]
status, answer = run("bundle", "import", "second", "--url", copy)
verdict(not status, answer)
