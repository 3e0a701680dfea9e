# Input: an export is paused while it writes. A file lands, and a second export to the same name ends. Then the first goes on.
# Right: the backup still has that file. CONTROL=1 lets the first end before the second begins.
from lab import *

url = os.environ["OGV_URL"] = cluster_up("repo", *ONE)[0]["url"]
repo = ogv.connect(url)
repo.land(ogv.create("large", os.urandom(60 << 20)), message="large")
slow = spawn(OGV, "bundle", "export", ROOT / "backup")
until(lambda: any(it.stat().st_size for it in ROOT.glob(".tmp*")), 30, 0.001) or unset("it wrote nothing")
slow.send_signal(signal.SIGSTOP)
(ROOT / "backup").exists() and unset("it had ended")
if CONTROL:
    slow.send_signal(signal.SIGCONT)
    slow.wait()
repo.land(ogv.create("new", "text\n"), message="new")
cli("bundle", "export", "backup")
newer = cli("replay", "backup")["operations"]
slow.send_signal(signal.SIGCONT)
status, now = slow.wait(), cli("replay", "backup")["operations"]
verdict(now == newer, f"the slow export exits {status}, and the backup has {now} of {newer} operations")
