"""A queue's test keeps its cache elsewhere, as the manual says, and makes hard links to it in its copy, as pnpm, uv and
`git clone` of a local path do. The cached file is read-only. The queue merges a branch, and is then stopped.

Wrong: the file in the cache has become writable and executable. The copy is removed after `chmod -R u+rwx`, and a mode
belongs to the file, not to its name. Right: nothing outside the copy changes. CONTROL=1: the test copies the file.
"""

# Known issue: The queue's cleanup makes read-only cache files writable and executable if a test hard-linked them into its copy. [broken promise]

from single import *

serve()
fill({"a": "a\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("b"), ada.on("b").land(ogv.create("src/b", "b\n"), message="Add"), cli("approve", "b")
put("cache/module", "text\n"), (ROOT / "cache/module").chmod(0o444), (ROOT / "tmp").mkdir()
test = "cp" if CONTROL else "ln", ROOT / "cache/module", "module"
queue = start(
    [OGV, "--key", ci, "queue", "--as", "unit", "--", *test],
    stdout=subprocess.PIPE,
    env=os.environ | {"TMPDIR": str(ROOT / "tmp")},
)
b"Merged" in queue.stdout.readline() or unset("the branch was not merged")
queue.terminate()
until(lambda: not os.listdir(ROOT / "tmp"), 30) or unset("the copy was not removed")
mode = (ROOT / "cache/module").stat().st_mode & 0o777
verdict(mode == 0o444, f"the cached file has the mode {mode:o}")
