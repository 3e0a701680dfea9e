"""Ada edits `f`, and replaces the tracked file `log` with a named pipe. `status` calls that deleted.
Wrong: the land tries to flush the pipe, and fails with `cannot write "log": Invalid argument`.
Right: the edit lands, as with 0.4.0. `CONTROL=1` only deletes the file."""

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "f\n", "log": "log\n"})
copy = c.clone("ada")
put(f"{copy}/f", "edited\n"), os.remove(f"{copy}/log")
CONTROL or os.mkfifo(f"{copy}/log")
status, answer = run("land", "-m", "Edit", cwd=copy)
verdict(status == 0 and c.cat("f") == "edited\n", answer)
