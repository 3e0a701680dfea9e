# Input: `bundle import` with a person's key that is not an admin's, of a backup with two changes to two files each. Then the admin imports it.
# Without the fix: the first import exits 75 ("run the same command again") every time, and the copy voids the claim that it left. The admin's import then exits 0, with another tree.
# Right: the first import works, or is refused before it saves anything. After the admin's, the copy has the tree of the backup.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "0\n", "b": "0\n"})
ada = c.client("ada")
cli("bundle", "export", "1.bundle", "--url", c.url())
for text in ("1\n", "2\n"):
    ada.land(*(ada.read(path).write(text) for path in "ab"), message="two files")
cli("bundle", "export", "2.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name="copy")
for _ in range(0 if CONTROL else 2):
    status, answer = run(
        "bundle", "import", "2.bundle", "--url", copy.url(), "--key", f"{ROOT}/ada.key", "--timeout", "5"
    )
    print("as ada:", status, answer.get("error", {}).get("message", answer))
print("as admin:", run("bundle", "import", "2.bundle", "--url", copy.url()))
verdict(
    copy.tree() == c.tree(),
    f"the backup has {c.tree()}, and the copy {copy.tree()}, with conflicts {copy.conflicts()}",
)
