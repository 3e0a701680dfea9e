# Known issue: If you stop an export by a signal, it leaves a hidden `.tmp` file beside the backup. Delete that. [broken promise]
"""Harm: broken promise (a judgement: the manual is silent). The disk of the backups fills with hidden files that nothing removes.
Promise: an export "replaces the file only when it is whole" (docs/operating.md).
Steps: stop an export with SIGTERM, as `timeout` or a service's time limit does, three times. Then let one finish.
Wrong: three files `.tmpXXXXXX` stay for good, each as large as its export had got.
Cause: `Writer::create` makes a `NamedTempFile`, which only its destructor removes.
Right: the folder has only the backup. `CONTROL=1` stops none."""

from single import *

serve()
fill({f"blob{n}": os.urandom(2 << 20) for n in range(40)})
FOLDER = ROOT / "backups"
FOLDER.mkdir()
command = "bundle", "export", FOLDER / "nightly.bundle"


def has_written(process):
    with contextlib.suppress(OSError):
        files = Path(f"/proc/{process.pid}/fd").iterdir()
        return any(it.readlink().parent == FOLDER and it.stat().st_size > 1 << 20 for it in files)


stopped = 0
for _ in range(0 if CONTROL else 20):
    export = start([OGV, *command], stdout=subprocess.DEVNULL)
    until(lambda: export.poll() is not None or has_written(export), 60, 0.001)
    export.terminate()
    stopped += export.wait() != 0
    if stopped == 3:
        break
CONTROL or stopped or unset("no export was stopped")
cli(*command)
left = {it.name: it.stat().st_size for it in FOLDER.iterdir()}
verdict(list(left) == ["nightly.bundle"], left)
