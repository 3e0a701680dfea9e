"""West is down. East's disk is copied, and east steps back to 0.6 and saves a file with north. Then north is down, and east is
upgraded again from that copy, as west returns.
Wrong: east goes by its tally from before the step back, and an answer without the file is complete. Right: none is, until north is back.
EARLIER names the program of 0.6. Without it, this build runs in its place, and the script leaves the folder and the memory as 0.6 does."""

from storelab import *

EARLIER = os.environ.get("EARLIER") or OGV
c = Cluster()
folder = Path(c.data("east-1")).parent


def start(binary, *nodes):
    c.binary = binary
    c.start(*nodes)
    until(lambda: all(c.metrics(it).get("serving") for it in nodes), 40) or unset(f"{nodes} do not serve")


c.kill("north-1")
start(EARLIER, "north-1")
c.wait_ready() or unset("north is not ready")
ogv.connect(c.url()).land(ogv.create("old", "text\n"), message="Start")
time.sleep(3)
c.kill("east-1", "west-1")
shutil.copytree(c.data("east-1"), ROOT / "older")

untouched = {it: it.read_bytes() for it in (folder / "last-start", *Path("/dev/shm").glob("ogv-*/*-0/*"))}
start(EARLIER, "east-1")
put("files/new", "text\n")
cli("import", "files", "--url", c.url(), binary=EARLIER)
c.kill("east-1", "north-1")
if EARLIER == OGV:
    for path, content in untouched.items():
        path.write_bytes(content)
    (folder / "volume.toml").unlink(missing_ok=True)

shutil.rmtree(c.data("east-1"))
os.rename(ROOT / "older", c.data("east-1"))
start(OGV, "east-1", "west-1")
ada = ogv.connect(c.url("west-1"))
ada.latest()
if ada.complete:
    exported = run("bundle", "export", "backup", "--url", c.url())[0]
    verdict(False, "the answer is complete, with", ada.ls(), "and the export exits with", exported)
start(EARLIER, "north-1")
until_healed(ada)
verdict(ada.read("new").text == "text\n", ada.ls())
