# Input: `ogv serve DIR 2>>DIR.log`, with the log on the same disk as the data (as `ogv cluster up` has it). The disk fills. It needs mount namespaces.
# The bug was: the node aborts (SIGABRT) at the first log line that does not fit, so reads, status and backups stop.
# Right: operating.md: with a full disk the node refuses writes, and "Reads, status and backups go on". CONTROL=1 keeps the log on another disk.
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe(
        "unshare",
        ["unshare", "-m", *([] if os.getuid() == 0 else ["-r"]), sys.executable, *sys.argv],
        {**os.environ, "OWN_MOUNTS": "1"},
    )
from single import *

disk = ROOT / "disk"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m,mode=700", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
log = (ROOT if CONTROL else disk) / "node.log"
log.write_text(
    "{}\n" * 1050
)  # Earlier lines. With none, the alarms take three minutes to fill the log's last block.
server = serve("disk/repo", stderr=open(log, "a"))
fill({"a.txt": "one\n"})
with open(disk / "ballast", "ab", buffering=0) as file:
    try:
        while True:
            file.write(bytes(4096))
    except OSError:
        pass
copy, began = clone("copy"), time.time()
while server.poll() is None and time.time() < began + 40:  # Someone goes on trying to land.
    write(copy, {"new.txt": os.urandom(20000).hex()})
    run("land", "-m", "more", "--timeout", "2", cwd=copy)
read = run("cat", "a.txt", "--timeout", "3")
verdict(
    server.poll() is None and read.stdout == "one\n",
    f"after {time.time() - began:.0f} s the node's exit status is {server.poll()}, and `cat` gives {read.stdout or read.stderr!r}",
)
