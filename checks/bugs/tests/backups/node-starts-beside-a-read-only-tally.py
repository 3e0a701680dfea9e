"""The nodes stop, /dev/shm becomes read-only, and they start again.
Wrong: they exit, as they cannot write their tallies. Right: they do without."""

from storelab import *

small_file_system("/dev/shm", "1m")
c = Cluster()
c.kill(*c.names)
subprocess.run(["mount", "-o", "remount,ro", "/dev/shm"], check=True)
c.start(*c.names)
c.wait_ready() or verdict(False, {node: process.poll() for node, process in c.process.items()})
verdict(ogv.connect(c.url()).land(*(ogv.create(path, "text\n") for path in "ab"), message="Add").saved)
