# Input: a held land is kept just as its working copy lands it again, with `--if-unchanged` on a file that neither changes.
# Right: its line is in the file once. With CONTROL=1, the decision is over before the second land begins.
from desk import *

ada = up_for_second_lands()
has_his_line_once(ada, second_lands(ada, "--if-unchanged={attempt}/h"))
