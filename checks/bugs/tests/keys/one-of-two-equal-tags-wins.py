# Input: one node, no fault. Two jobs run `ogv tag NAME --at CUT` at once, with different cuts.
# The bug was: both exit 0 and print their tag. From then on nobody can read at that name, and it cannot be used again.
# Right: one is refused, and the name reads as the other was told (concepts.md allows a clash only between two regions). CONTROL=1 runs them in turn.
from single import *

serve()
fill({"a.txt": "one\n"})
copy = clone("copy")
cuts = [cli("sync", cwd=copy)["token"]]
write(copy, {"a.txt": "two\n"})
cli("land", "-m", "two", cwd=copy)
cuts.append(cli("sync", cwd=copy)["token"])
spoiled = []
for name in (f"v{n}" for n in range(30)):
    jobs = []
    for cut in cuts:
        jobs.append(
            start([OGV, "tag", name, "--at", cut], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        )
        CONTROL and jobs[-1].wait()
    exits, read = [job.wait() for job in jobs], run("cat", "a.txt", "--at", name)
    if exits == [0, 0] and read.returncode:
        spoiled.append(read.stderr.strip())
verdict(not spoiled, f"{len(spoiled)} of 30 names were given twice. {spoiled[:1]}")
