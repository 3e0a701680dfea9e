"""The disk of Ada's outbox is full, and her undo gets no answer.
Wrong: she is told that it is kept, and that her next sync sends it again. Right: she is told that it is not kept.
Its repeat saves no second undo. `CONTROL=1` leaves room."""

from wires import *

confine()
repo, outbox = up(), ROOT / "home/unconfirmed"
repo.land(ogv.create("f", "good\n"), message="Add")
undo = "undo", repo.land(repo.read("f").write("bad\n"), message="Break it").op
small_file_system(outbox, "64k")
CONTROL or put(outbox / "ballast", bytes(64 << 10))
relay, text = Relay(), lambda: repo.latest() and repo.read("f").text
relay.before_answer = lambda _: text() == "good\n" and relay.answers.clear()
status, answer = run(*undo, "--url", relay.url, "--timeout", "5")
status == 75 and text() == "good\n" or unset(answer)
is_true = ("is kept" in str(answer)) == any(outbox.glob("*/[0-9a-f]*"))
run(*undo)
verdict(is_true and text() == "good\n" and len(repo.log("f")) == 3, answer, repo.log("f"))
