# Input: a held land is kept just as its working copy lands it again, as a change to one file.
# Right: its line is in the file once. With CONTROL=1, the decision is over before the second land begins.
from desk import *

ada = up_for_second_lands()
has_his_line_once(ada, second_lands(ada, is_wide=False))
