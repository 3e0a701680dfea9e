# Input: agents append to one small file. 3,000 stale appends are held in one conflict, and 8,000 more appends land after them.
# Wrong: `ogv conflicts` (as Python's `conflict`) aborts for lack of memory, with 3 GiB for a file of 60 KB: each contender lists every later append.
# Right: the conflict is shown, in memory that does not grow with contenders times later edits.
from stress import *

up()
hot_conflict(80 if CONTROL else 8000)
limit = lambda: [
    resource.setrlimit(resource.RLIMIT_DATA, (3 << 30,) * 2),
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0)),
]
done = subprocess.run([OGV, "conflicts"], capture_output=True, text=True, timeout=100, preexec_fn=limit)
verdict(
    done.returncode == 0, f"exit status {done.returncode}: {(done.stdout or done.stderr).splitlines()[0]}"
)
