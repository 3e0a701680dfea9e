"""A machine that is replaced while a second seat is down, and that returns with its disk and its memory."""

from storelab import *


def judge_return(is_empty):
    """The second machine's disk is empty and marked, or else a copy of the first's."""
    c = Cluster()
    folder = Path(c.data("east-1")).parent
    serve = lambda seconds, *nodes: until(lambda: all(c.metrics(it).get("serving") for it in nodes), seconds)
    ogv.connect(c.url()).land(ogv.create("old", "text\n"), message="Start")
    until(lambda: all(Path(c.data(it), "packs/catalog").exists() for it in c.names), 30) or unset("no catalog")
    c.kill("east-1", "west-1")

    os.rename(folder, ROOT / "first-machine")
    shutil.copytree(ROOT / "first-machine", folder, ignore=shutil.ignore_patterns("data") if is_empty else None)
    is_empty and call_disks_new(folder)
    c.start("east-1", under=("unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"))
    if is_empty:
        until(lambda: c.logs("east-1"), 40) or unset("the second machine copies nothing")
    else:
        serve(40, "east-1") or unset("the second machine does not serve")
    try:
        is_saved = ogv.connect(c.url("north-1"), timeout=10).land(ogv.create("new", "text\n"), message="Add").saved
    except ogv.Error as error:
        is_saved = False
        is_empty and error.retryable or unset(error)
    c.kill("east-1", "north-1")

    shutil.rmtree(folder)
    os.rename(ROOT / "first-machine", folder)
    CONTROL and clear_memory(c.data("east-1"))
    c.start("east-1", "west-1")
    serve(40, "east-1", "west-1") or unset("they do not serve")
    ada = ogv.connect(c.url("west-1"))
    is_complete = until(lambda: ada.latest() and ada.complete, 10)
    verdict(not (is_saved and is_complete), "it was saved:", is_saved, "and the answer is complete:", is_complete)
