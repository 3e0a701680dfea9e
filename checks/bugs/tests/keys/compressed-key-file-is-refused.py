"""A key file is compressed, and landed from a working copy: alone, in a tar file, and in a zip file.
Right: each stays out, and an archive with no key lands. `CONTROL=1` does not compress it."""

import gzip

from desk import *

ada = up()
create(ada, {"a": "a\n"})
cli("clone", os.environ["OGV_URL"], "copy")
key = new_key("ci").read_bytes()
put("keys/README", numbers(50)), put("keys/ci", key)
packed = [Path(shutil.make_archive(ROOT / "packed", it, ROOT / "keys")).read_bytes() for it in ("gztar", "zip")]
for content in [key] if CONTROL else [gzip.compress(key), *packed]:
    put("copy/backup", content), run("land", "-m", "Backup", cwd=ROOT / "copy")
    "backup" in str(cli("ls")) and verdict(False, content)
put("copy/backup", gzip.compress(bytes(50 << 20)))
verdict(run("land", "-m", "Backup", cwd=ROOT / "copy")[0] == 0 and "backup" in str(cli("ls")))
