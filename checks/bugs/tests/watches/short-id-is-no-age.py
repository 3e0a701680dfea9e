# Input: `ogv ls --at ID`, where ID is a unique prefix of an operation's id, of digits and then "d", such as 418d.
# Wrong: it is taken for "418 days ago", and gives that tree with exit 0. Any other prefix under six digits is refused.
# Right: the operation's state, or a refusal as ambiguous (commands.md: "An id may be given by any unique prefix"). CONTROL=1 gives twelve digits.
import re

import ogv
from single import *

serve()
fill({"a.txt": "0\n"})
repo, found = ogv.connect(), None
while not found:
    op = repo.land(repo.read("a.txt").append("more\n"), message="more").op
    found = re.match(r"[1-9]\d{2,3}d", op)
assert run("show", found[0]).returncode == 0
done = run("ls", "--at", op[:12] if CONTROL else found[0])
verdict(
    done.returncode != 0 or done.stdout == "a.txt\n",
    f"{op[:12]}: exit {done.returncode}, and the files {done.stdout.split()}",
)
