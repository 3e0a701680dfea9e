""""A refused submit says what the branch lacks" (branches.md), and a success means that main has the work.
Steps: Ada's submit gets no answer in an outage. The branch is merged all the same, and she goes on with other work. Then she starts
a branch of that name for a protected file, and submits it with no approval.
Wrong: the call succeeds, with the first branch's merge, and main lacks the work. Right: it is refused. CONTROL=1 has no outage."""

from storelab import *

c = Cluster()
cli("cluster", "upgrade", c.dir)
ogv.connect(c.url()).land(ogv.create("free", "old\n"), ogv.create("guarded", "old\n"), message="Start")
cli("protect", "guarded", "--approvals", "1", "--url", c.url())
ada, bob = c.client("ada", timeout=6), c.client("bob")


def work_on(path):
    ada.start_branch("task")
    branch = c.client("ada").on("task")
    branch.latest()
    branch.land(branch.read(path).write("new\n"), message="Work")
    ada.observe(branch.token)


work_on("free")
tracers = [] if CONTROL else [c.inject(it, "fdatasync,fsync", "delay_enter=8000000") for it in c.names]
try:
    ada.submit("task")
    CONTROL or unset("the first submit was answered")
except ogv.Error as error:
    error.retryable or unset(error)
for tracer in tracers:
    tracer.terminate(), tracer.wait()
if bob.latest() and bob.branches():
    bob.submit("task")
ada.latest()
ada.land(ogv.create("other", "text\n"), message="Other work")
work_on("guarded")
try:
    merged = ada.submit("task")
except ogv.Error as error:
    verdict(error.code == "forbidden", error)
verdict(False, "the submit gives", merged, "and main has", repr(ada.read("guarded").text))
