# Input: three nodes, all named in the URL. The first dies, and another TLS server (here another repository) gets its address.
# Wrong: every new client fails at once with the final error `untrusted`, and never asks the two healthy nodes.
# Right: while a minority is down the others serve, as they do for the nodes' own links. CONTROL=1 leaves the address unused.
from single import *

nodes = plan()
running = [node(folder) for folder, _, _ in nodes]
assert ready()
os.environ["OGV_URL"] = ",".join(url for _, _, url in nodes)
fill({"a.txt": "one\n"})
running[0].kill()
running[0].wait()
if not CONTROL:
    serve("stranger", port=nodes[0][1], default=False)
answers = [run("cat", "a.txt") for _ in range(3)]
verdict(
    all(it.stdout == "one\n" for it in answers),
    [(it.returncode, it.stdout or it.stderr[:80]) for it in answers],
)
