"""Some clients read the log of one file, while others land edits.

Wrong: the node stops answering for good. The log took a lock for reading twice, and a writer came in between.
"""

import threading

from lab import *

url = cluster_up("c", *ONE)[0]["url"]
ogv.connect(url).land(*(ogv.create(name, "0\n") for name in "fab"), message="start")
end, errors = time.monotonic() + 20, []


def repeat(call):
    repo = ogv.connect(url, timeout=20)
    try:
        while time.monotonic() < end:
            call(repo)
    except ogv.Error as error:
        errors.append(error)


calls = [lambda repo: repo.log("f")] * 8
calls += [lambda repo, f=f: repo.land(repo.read(f).write(f"{time.time()}\n"), message="m") for f in "ab"]
threads = [threading.Thread(target=repeat, args=[call]) for call in calls]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
verdict(not errors, *errors[:1])
