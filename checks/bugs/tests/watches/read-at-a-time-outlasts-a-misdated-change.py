"""Ada's slow clock is set right just before she lands, so her edit is stamped a day ahead. The admin, whose clock is right, then
edits another file, and reads it at a time after that. All nodes have right clocks.
Wrong: the read lacks all that was saved after Ada's edit, with no warning. Right: it has the admin's edit.
CONTROL=1 leaves the clock alone.
"""

# Known issue: After one change that is stamped in the future, as after a step of a client's clock, a read at a time since the last landing lacks all the work that followed that change. [wrong answer]

from clocklab import *


def land_after_a_step(key, edit):
    """A program reads `f` while its clock is a day slow. The clock is set right, and it lands. Gives the id or the error."""
    source = f"""
import ogv, sys
repo = ogv.connect(sys.argv[1], key=sys.argv[2])
repo.land(repo.read("f").append("more"), message="Before the step")
file = repo.read("f")
print(flush=True), input()
try:
    print(repo.land(file.{edit}, message="After the step").op)
except ogv.Error as error:
    print("error:", error.code, error)
"""
    set_clock("-1d")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    program = spawn(sys.executable, "-c", source, c.url(), key, env=os.environ | FAKED, **pipes)
    program.stdout.readline() or unset("the program did not connect")
    set_clock("+0")
    return program.communicate("\n", 60)[0].strip() or unset("the program failed")


c = Cluster()
admin = ogv.connect(c.url())
admin.land(ogv.create("f", "old\n"), ogv.create("g", "old\n"), message="Start")
edit = land_after_a_step(c.key("ada"), "write('new')")
edit.startswith("error") and unset(edit)
admin.latest()
admin.land(admin.read("g").write("new\n"), message="Edit")
time.sleep(4)
moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
text = cli("cat", "g", "--at", moment, "--url", c.url())["text"]
verdict(text == "new\n", repr(text))
