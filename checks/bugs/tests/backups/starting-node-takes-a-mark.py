"""`--new-disk` may be run while the node runs, and so also just as it starts on an empty directory.

The script plays that node: it has the directory's lock when the command looks, and writes the owner a moment later.
Wrong: "another process is using it; stop it first". Right: the disk is marked."""

import fcntl

from storelab import *

c = Cluster(start=False)
folder, data = f"{c.dir}/nodes/east-1", Path(c.data("east-1"))
call_disks_new(folder)
owner = data / "owner.toml"
text = owner.read_text()
shutil.rmtree(data), data.mkdir(0o700)

fcntl.flock(os.open(data, os.O_RDONLY), fcntl.LOCK_EX)
marking = spawn(OGV, "node", folder, "--new-disk")
opened = lambda: [os.path.realpath(it) for it in Path(f"/proc/{marking.pid}/fd").iterdir()]
until(lambda: str(data.resolve()) in opened(), 30, 0.01) or unset("it never asked for the lock")
owner.write_text(text)
verdict(marking.wait(30) == 0 and (data / "new-disk").exists(), "the disk is not marked")
