# Input: A is undone, and undone again while the clock is 20 s ahead. It is set right. A merge by hand puts A's line back, B removes it, and that is undone.
# Wrong: the line stays out, in silence. Right: it returns. CONTROL=1 leaves the clock alone. Needs `faketime`.
from story import *

A, B, C = start("ABC")
f, g = files(f="1 2", g="1")
edit = A.put(f, "1 a 2")
seen = read("f")
C.undo(edit)
B.put(seen, "1 a b 2")
A.put(g, "1 a")
faked = subprocess.check_output(["faketime", "-f", "+0s" if CONTROL else "+20s", "env", "-0"], text=True)
ahead = dict(it.split("=", 1) for it in faked.split("\0") if it.startswith(("LD_PRELOAD=", "FAKETIME=")))
cli("cluster", "down", f"{ROOT}/c")
ahead = {**os.environ, **ahead, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
subprocess.run([OGV, "cluster", "up", f"{ROOT}/c"], env=ahead, check=True, stdout=subprocess.DEVNULL)
C.undo("--author", "A")
cli("cluster", "down", f"{ROOT}/c"), cli("cluster", "up", f"{ROOT}/c")
B.repo = ogv.connect(key=B.key)
C.merge("1 a b 2")
scene(blame("f") == "1 a@A b@B 2")
said = C.undo(B.put("f", "1 b 2"))["said"]
verdict(text("f") == "1 a b 2", said)
