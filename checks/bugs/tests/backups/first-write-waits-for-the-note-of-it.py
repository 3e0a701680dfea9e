"""A new server's folder is slow. Its very first write is acknowledged, it is killed, and it starts before its volume is mounted.
Wrong: it takes writes, as if it were new. Right: it takes none. `CONTROL=1` leaves the volume mounted."""

from storelab import *

c = Cluster(regions=("east",))
note = Path(c.dir, "nodes/east-1/saved.toml")
note.exists() and unset("something is saved already")
slow = c.inject("east-1", "rename,renameat,renameat2", "delay_enter=2s", note)
ogv.connect(c.url()).land(ogv.create("first", "text\n"), message="Start")
c.signal(signal.SIGKILL, "east-1")
slow.kill()
c.kill("east-1")
CONTROL or os.rename(c.data("east-1"), ROOT / "volume")
c.start("east-1")
until(lambda: c.health("east-1") in ("ready", "recovering"), 60) or unset("it did not start")
put("files/second", "text\n")
written = execute("import", "files", "--url", c.url(), "--timeout", "5")
verdict(written.returncode == (0 if CONTROL else 75), written.returncode, written.stderr)
