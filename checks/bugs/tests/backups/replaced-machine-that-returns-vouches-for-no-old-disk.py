"""West is down. East stops, and a machine with an empty disk takes its address. A file is sent to north, and both stop. The first
machine, which has kept its disk and its memory, starts again, and so does west. To those two it all looks like a pause.
Wrong: the file was confirmed, and their answer lacks it and is complete. CONTROL=1 reboots the first machine."""

from returning import *

judge_return(is_empty=True)
