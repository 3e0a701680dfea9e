# Input: a repository of 0.1 is backed up. Its level is raised while clients land at every node. A later backup is imported into a copy of the first.
# Right: one run imports all. CONTROL=1 raises the level before the clients start.
import threading

from clusterlab import *

first = restoring("empty-at-level-0")
cluster = Cluster(*first)
upgrade = lambda: (cli("cluster", "upgrade", cluster.dir), time.sleep(1))
done = threading.Event()


def work(node):
    repo = ogv.connect(cluster.url(node))
    while not done.wait(0.001):
        with contextlib.suppress(ogv.Error):  # Until the level is raised.
            repo.land(ogv.create(os.urandom(8).hex(), "text\n"), message="load")


CONTROL and upgrade()
workers = [threading.Thread(target=work, args=(node,)) for node in cluster.nodes]
[it.start() for it in workers]
time.sleep(1)
upgrade()
done.set()
[it.join() for it in workers]
cli("ls", "--url", cluster.url())["files"] or unset("nothing has landed")
cli("bundle", "export", "second", "--url", cluster.url())
copy = cluster_up("copy", *first, *ONE)[0]["url"]
status, answer = run("bundle", "import", "second", "--url", copy)
verdict(not status, answer)
