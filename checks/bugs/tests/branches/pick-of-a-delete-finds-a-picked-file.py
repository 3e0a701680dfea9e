"""After a tag, main adds `debug/backdoor`, which is picked onto the release line. Main moves `lib/trace` to `debug`, and then
deletes `debug/backdoor` along with an edit. That is picked too.
Wrong: the pick succeeds with nothing under `left`, and the file stays. Right: it is deleted. CONTROL=1 leaves out the move."""

from desk import *

ada = up()
create(ada, {"lib/trace": "trace\n", "notes": "notes\n"})
ada.tag("v1"), ada.start_branch("release", from_tag="v1")
line = ada.on("release")
line.pick(create(ada, {"debug/backdoor": "open\n"}).op)
CONTROL or ada.land(ada.read("lib/trace").move("debug/trace"), message="Move")
fix = ada.land(ada.read("debug/backdoor").delete(), ada.read("notes").append("shut\n"), message="Fix")
said = run("pick", fix.op, "--branch", "release")
verdict("debug/backdoor" not in tree(line), tree(line), said)
