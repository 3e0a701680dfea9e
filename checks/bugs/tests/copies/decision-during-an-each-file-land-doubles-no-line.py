# Known issue: If a held land is kept just as its working copy lands it again with `--each-file`, with `--if-unchanged` or as a single file, a line can be there twice. The land says so, or a conflict is left. Delete one copy. [wrong answer, race]
# With CONTROL=1, the decision is over before the second land begins.
from relanding import *

for f, _, _, said in second_lands("--each-file"):
    text = tree(ada, f)[f].split()
    print(f, said, text)
    if text.count("BOB") > 1:
        verdict(False, said, text)
verdict(True)
