# Input: Python signs a move of a binary file of 200 kB, and builds on it: it appends to the `data` of `change.applied_to(file)`, and writes
# that. It needs the `ogv` package.
# Wrong: that `data` is empty, so the second change replaces the whole file with the appended bytes, and lands.
# Right: `data` has the file's bytes, or `applied_to` raises an error.
from desk import *

data = b"\0" + os.urandom(200_000)
up_with({"model.bin": data})
repo = ogv.connect()
file = repo.read("model.bin")
move = repo.sign(file.move("weights.bin"), message="Move")
try:
    moved = move.applied_to(file)
except ogv.Error as error:
    print("refused:", error)
    sys.exit(0)
more = repo.sign(moved.write(moved.data + b"tail"), message="Append")
print("held:", [repo.send(change).held for change in (move, more)])
got = repo.read("weights.bin").data
print(f"the file has {len(got)} bytes, and should have {len(data) + 4}")
sys.exit(got != data + b"tail")
