# Known issue: If `HTTPS_PROXY` names a SOCKS proxy, or `NO_PROXY` gives a node with its port, a client does not go directly. Name the node's host alone in `NO_PROXY`. [broken promise]
"""Harm: broken promise. Every command fails, even the README's first steps, on a machine whose proxy is SOCKS.
Promise: "Nodes on your own machine need no entry" in `NO_PROXY` (CHANGELOG.md), and are reached directly "if they answer" (docs/commands.md).
Steps: `HTTPS_PROXY` is `socks5h://...`, for Git and curl. Run `ogv serve`, and read a file from it.
Wrong: "HTTPS_PROXY is not of the form ...".
Cause: `Proxy::of` refuses the setting before `Proxy::connect` has tried the node.
Right: the file is read. With `CONTROL=1` the proxy is `http://`. Neither is listening."""

import lab
from single import *

for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
    del os.environ[name]
serve()
fill({"a": "a\n"})
said = lab.run("cat", "a", env={"HTTPS_PROXY": f"{'http' if CONTROL else 'socks5h'}://{address()}"})
verdict(said[0] == 0, said)
