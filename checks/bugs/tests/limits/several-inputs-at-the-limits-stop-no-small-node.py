# Known issue: If a node whose `ulimit` is 1 GiB takes several inputs in a row that each come near its limits, it can abort, and is then started again. Give it more memory, or start it with `_RJEM_MALLOC_CONF=narenas:1`. [crash or hang, race]
"""Steps: those of `inputs-near-the-limits-stop-no-node.py`, with four kinds of large file, each four times as large.
Wrong: the node aborts, as its allocator keeps more than twice what is in use.
Right: each input lands or is refused, and the node serves."""

import os
import runpy
from pathlib import Path

os.environ |= {"SEED": "3", "TIMES": "4", "KINDS": "long_lines,many_hunks,rewritten_block,short_lines"}
runpy.run_path(str(Path(__file__).with_name("inputs-near-the-limits-stop-no-node.py")))
