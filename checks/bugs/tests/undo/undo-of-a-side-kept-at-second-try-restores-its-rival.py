# Input: A and B replace line 2. B's held edit is dropped, the drop is undone, and B's side is kept. B's edit is undone. CONTROL=1: no drop first.
# Happens: the file is `1 3`, and the result lists nothing as left. Right: `1 a 3`, as before B's side was kept.
from story import *

undo_must_restore_the_rival("1 b 3")
