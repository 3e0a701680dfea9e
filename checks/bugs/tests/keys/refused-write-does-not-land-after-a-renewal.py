# Input: east is paused. Some seconds later a program posts a change on its open connection to east, and gets no answer. Its key expires. It posts again in west, and is refused for good.
# So the key is renewed, and it makes the change again. East wakes, and reads the first post.
# Without the fix: east takes it, as the key is renewed, and the line is there twice. Right: it is there once. CONTROL=1 wakes east before the renewal.
from storelab import *

judge_late_copy()
