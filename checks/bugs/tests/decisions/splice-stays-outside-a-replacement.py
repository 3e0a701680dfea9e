"""Input: one change inserts a function before `def get` with `splice`, and replaces "def get():" by "@admin_only\\ndef get():".
Wrong: it lands with the spliced function inside the replacement, so the decorator is on the new function, and not on `get`.
Right: the splice, then the replacement whole (or a refusal). CONTROL=1 makes the replacement with a second splice."""

from story import *

start("")
admin().land(ogv.create("a.py", "import x\ndef get():\n    pass\n"), message="Start")
file, new = read("a.py"), "@admin_only\ndef get():\n"
guard = file.splice(1, 2, new) if os.environ.get("CONTROL") else file.replace("def get():\n", new)
try:
    admin().land(file.splice(1, 1, "def ping():\n    pass\n"), guard, message="Edit")
except ogv.Error as error:
    verdict(error.code == "invalid", error)
verdict(read("a.py").text == f"import x\ndef ping():\n    pass\n{new}    pass\n", repr(read("a.py").text))
