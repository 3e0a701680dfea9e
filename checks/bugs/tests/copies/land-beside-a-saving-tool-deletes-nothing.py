"""A tool saves a file again and again, by deleting it and renaming another into its place 1 ms later. Meanwhile another file is landed 400 times.
Wrong: some lands delete the first file for everyone, or make it anew. Right: none touches it. `CONTROL=1` saves by the rename alone."""

# Known issue: Landing while a tool saves a file by deleting and replacing it can delete that file for everyone, or recreate it as new. [wrong answer, race]

import threading

from office import *

text = numbers(30)
start({"table.csv": text, "count": "0\n"}, "ada")


def save():
    while True:
        put("saving", text)
        CONTROL or os.unlink(ROOT / "ada/table.csv")
        time.sleep(0.001)
        os.rename(ROOT / "saving", ROOT / "ada/table.csv")
        time.sleep(0.004)


threading.excepthook = lambda _: None  # Its folder goes at the end.
threading.Thread(target=save, daemon=True).start()
for n in range(1, 401):
    put("ada/count", f"{n}\n")
    at("ada", "land", "-m", "Count", check=False)
lands = cli("log", "-n", 200, "--grep", "Count")["operations"]
len(lands) > 50 or unset("too few lands")
touched = sum("table.csv" in land["paths"] for land in lands)
verdict(not touched, f"{touched} of {len(lands)} lands touched it")
