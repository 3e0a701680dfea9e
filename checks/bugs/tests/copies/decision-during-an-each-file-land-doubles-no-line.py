# Input: a held land is kept just as its working copy lands it again, with `--each-file`.
# Right: its line is in the file once. With CONTROL=1, the decision is over before the second land begins.
from relanding import *

has_his_line_once(second_lands("--each-file"))
