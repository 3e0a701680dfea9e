# Known issue: If `ogv serve` loses power, and a pack of its last 2 s is damaged too, that pack is dropped with no alarm. Use three nodes. [wrong answer]
"""`ogv serve` confirms a file. The power fails, which takes back what was not synced, and the last pack is damaged.
Wrong: the file is gone, and the answer is complete. It has the bytes of a torn write: see journal/pack-logs.md.
Right: the loss is listed. CONTROL=1 only kills the process."""

from storelab import *

server = Served()
server.start()
repo = ogv.connect(server.url, timeout=10)
repo.land(ogv.create("first", "text\n"), message="Add")
log = Path(server.log())
notes, end = [log.with_suffix(".saved"), log.with_name("catalog")], lambda: len(log.read_bytes().rstrip(b"\0"))
until(lambda: all(it.exists() for it in notes), 30) or unset("no catalog")
before, start = {it: it.read_bytes() for it in notes}, end()
repo.land(ogv.create("last", os.urandom(500).hex()), message="Add")
server.kill()
flip(log, (start + end()) // 2)
for note in notes[1:] if CONTROL else notes:
    note.write_bytes(before[note])
shutil.rmtree(log.parents[1] / "views")
server.start()
until(lambda: server.admin("status")[0] == 0, 30) or unset("it did not start")
verdict(until(lambda: (it := server.admin("accept-loss"))[0] == 0 and it[1]["lost"], 10), server.admin("accept-loss"))
