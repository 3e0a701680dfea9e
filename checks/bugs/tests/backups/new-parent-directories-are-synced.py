# Input: `ogv serve new/deep/repo` on a machine with no ogv home yet, under strace. One change is acknowledged.
# Without the fix: `new`, `new/deep` and the home with the admin's only key were made by ogv, and the directories that name them have not been synced. POSIX lets a power failure take the whole repository, or the key.
# Right: before the first acknowledgement, the parent of each directory that ogv made on the way to the log or the key is synced.
import re

from storelab import *

server, trace = Served(), f"{ROOT}/trace"
server.dir = f"{ROOT}/disk/new/deep/repo"
os.makedirs(f"{ROOT}/disk/new/deep" if CONTROL else f"{ROOT}/disk")
CONTROL and os.makedirs(os.environ["OGV_HOME"])
tracer = spawn(
    "strace",
    "-f",
    "-qq",
    "-y",
    "-z",
    "-o",
    trace,
    "-etrace=mkdir,mkdirat,fsync,syncfs,sync",
    OGV,
    "serve",
    server.dir,
    "--listen",
    f"127.0.0.1:{server.port}",
    "--name",
    "admin",
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    text=True,
)
try:
    ogv.connect(tracer.stdout.readline().strip()).land(ogv.create("a", "text\n"), message="add")
finally:
    with open(f"/proc/{tracer.pid}/task/{tracer.pid}/children") as children:
        [os.kill(int(pid), signal.SIGKILL) for pid in children.read().split()]
    tracer.wait()
unsynced = set()
for line in open(trace):
    if made := re.search(r'mkdir(?:at)?\(.*?"(.*?)"', line):
        unsynced.add(made[1])
    elif synced := re.search(r"fsync\(\d+<(.*?)>", line):
        unsynced = {path for path in unsynced if os.path.dirname(path) != synced[1]}
    elif re.search(r" sync(fs)?\(", line):
        unsynced = set()
needed = sorted(
    os.path.relpath(path, ROOT)
    for path in unsynced
    if any(end.startswith(path + "/") for end in (server.log(), f"{os.environ['OGV_HOME']}/key.json"))
)
verdict(not needed, f"directories whose names were not synced when the change was acknowledged: {needed}")
