# Input: after a backup, a person grants 4,100 agents and stops them with `key revoke --sponsor`. A later backup is imported into a restored copy.
# Without the fix: the import saves every grant, then stops with too_large, each time it is run. No revocation arrives: all 4,100 keys work in the copy.
# Right: the import ends, and the keys are revoked there.
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "0\n"})
ada = c.client("ada")
cli("bundle", "export", "1.bundle", "--url", c.url())
with ThreadPoolExecutor(16) as pool:
    list(
        pool.map(lambda n: ada.new_key(f"{ROOT}/keys/{n}", name=f"bot{n}"), range(4000 if CONTROL else 4100))
    )
cli("key", "revoke", "--sponsor", "ada", "--url", c.url())
cli("bundle", "export", "2.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name="copy")
status, answer = run("bundle", "import", "2.bundle", "--url", copy.url())
works = run("cat", "a", "--url", copy.url(), "--key", f"{ROOT}/keys/0")[0] == 0
verdict(
    status == 0 and not works,
    f"a revoked key works in the copy: {works}; the import exits {status}: {answer}",
)
